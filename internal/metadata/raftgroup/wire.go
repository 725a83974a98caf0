package raftgroup

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/rpc"
)

const (
	// forcedContext is how the library marks the election that ends a transfer.
	forcedContext = "CampaignTransfer"
	// maxCounter keeps arithmetic on a peer's terms and indexes from overflowing.
	maxCounter = 1 << 62
)

func isNodeID(id uint64) bool { return id != raft.None && !raft.IsLocalMsgTarget(id) }

func (m *Message) kind() raftpb.MessageType { return raftpb.MessageType(m.Type) }

// wellFormed reports whether some replica could have sent the message. The
// library trusts its peers, and panics at much that this refuses.
func (m *Message) wellFormed() bool {
	if m.Term == 0 || max(m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint) > maxCounter || RecoveryState(m.RecoveryState) > Confirmed {
		return false
	}
	switch m.kind() {
	case raftpb.MsgApp:
		term := m.LogTerm
		for _, entry := range m.Entries {
			if entry.Term < term {
				return false
			}
			term = entry.Term
		}
		return m.Index > 0 && m.LogTerm > 0 && term <= m.Term
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return len(m.Entries) == 0
	default:
		return false
	}
}

func fromRaftMessage(m *raftpb.Message) *Message {
	message := &Message{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Entries: fromRaftEntries(m.Entries), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		Forced: string(m.Context) == forcedContext,
	}
	if len(m.Context) == 8 {
		message.Reads = binary.LittleEndian.Uint64(m.Context)
	}
	return message
}

// toRaftMessage returns a message that points into m.
func toRaftMessage(from, to uint64, m *Message) *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), From: &from, To: &to, Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index,
		Commit: &m.Commit, Entries: toRaftEntries(m.Index+1, m.Entries), Reject: &m.Reject, RejectHint: &m.RejectHint,
	}
	switch {
	case m.Forced && m.kind() == raftpb.MsgVote:
		message.Context = []byte(forcedContext)
	case m.Reads > 0:
		message.Context = binary.LittleEndian.AppendUint64(nil, m.Reads)
	}
	return message
}

// newAcknowledgement takes its memory at once, as a leader needs one for each entry and follower.
func newAcknowledgement(from, to, term, index uint64) *raftpb.Message {
	m := &struct {
		message               raftpb.Message
		kind                  raftpb.MessageType
		from, to, term, index uint64
	}{kind: raftpb.MsgAppResp, from: from, to: to, term: term, index: index}
	m.message.Type, m.message.From, m.message.To, m.message.Term, m.message.Index = &m.kind, &m.from, &m.to, &m.term, &m.index
	return &m.message
}

func fromRaftEntries(entries []*raftpb.Entry) []*Entry {
	if len(entries) == 0 {
		return nil
	}
	block, converted := make([]Entry, len(entries)), make([]*Entry, len(entries))
	for i, entry := range entries {
		to := &block[i]
		to.Term, to.Data, to.ChangesMembers = entry.GetTerm(), entry.Data, entry.GetType() == raftpb.EntryConfChange
		converted[i] = to
	}
	return converted
}

func toRaftEntries(firstIndex uint64, entries []*Entry) []*raftpb.Entry {
	return newRaftEntries(firstIndex, len(entries), func(i int) loggedEntry {
		return loggedEntry{term: entries[i].Term, data: entries[i].Data, changesMembers: entries[i].ChangesMembers}
	})
}

func newRaftEntries(firstIndex uint64, count int, at func(i int) loggedEntry) []*raftpb.Entry {
	block := make([]struct {
		entry       raftpb.Entry
		index, term uint64
	}, count)
	converted := make([]*raftpb.Entry, count)
	for i := range block {
		from, to := at(i), &block[i]
		to.index, to.term = firstIndex+uint64(i), from.term
		to.entry.Index, to.entry.Term, to.entry.Data = &to.index, &to.term, from.data
		if from.changesMembers {
			to.entry.Type = raftpb.EntryConfChange.Enum()
		}
		converted[i] = &to.entry
	}
	return converted
}

func toRaftSnapshot(state *State) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     rpc.Marshal(state),
		Metadata: &raftpb.SnapshotMetadata{Index: new(state.Index), Term: new(state.Term), ConfState: membersOf(state).confState()},
	}
}
