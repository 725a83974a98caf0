package raftgroup

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/timeline"
)

// persist turns the library's request into a write. A new commit index alone
// is not worth one, as a leader can always tell it again.
func (g *group) persist(m *raftpb.Message, ready *raft.Ready) {
	job := write{group: g}
	if ready.MustSync || m.Snapshot != nil {
		job.record = g.newRecord()
	}
	if m.Snapshot != nil {
		job.install = decodeState(m.Snapshot.Data)
		job.record.Base = &Position{Index: job.install.Index, Term: job.install.Term}
		g.known.restored, g.known.lastIndex = job.install.Index, job.install.Index
		g.setMembers(membersOf(job.install))
	}
	if len(m.Entries) > 0 {
		job.record.FirstIndex, job.record.Entries = m.Entries[0].GetIndex(), fromRaftEntries(m.Entries)
		if g.known.lastIndex = m.Entries[len(m.Entries)-1].GetIndex(); g.lead != nil {
			g.lead.tail.add(m.Entries, g.lead.term)
		}
	}
	for _, response := range m.Responses {
		switch to := response.GetTo(); {
		case to != g.self:
			if response.GetType() == raftpb.MsgAppResp && !response.GetReject() && response.GetTerm() == g.known.term {
				g.known.acknowledged = max(g.known.acknowledged, response.GetIndex())
			}
			if response.GetType() == raftpb.MsgPreVoteResp && !response.GetReject() {
				g.yieldToRival(to)
			}
			job.replies = append(job.replies, reply{to: to, remote: g.toWire(response)})
		case job.record != nil || response.GetType() != raftpb.MsgStorageAppendResp:
			job.replies = append(job.replies, reply{local: response})
		}
	}
	switch {
	case job.record == nil && g.writes.idle():
		g.deliver(job.replies)
	case job.record != nil || len(job.replies) > 0:
		g.writes.submit(job, g.ticks)
	}
}

func (g *group) newRecord() *Record {
	return &Record{Group: g.id, Term: g.known.term, Vote: g.known.vote, Commit: g.known.commit, OnceConfirmed: g.recoveryState != Empty}
}

// installed lets the log follow the store, which now durably holds a snapshot.
func (g *group) installed(state *State, history *timeline.History) {
	g.applied, g.history = state, history
	g.proposals.abandonFrom(0)
	g.writes.installed()
}

func (g *group) written(job write) {
	if job.record != nil && !g.log.add(job.record) {
		panic(fmt.Sprintf("group %d wrote entry %d to a log that ends at %d", g.id, job.record.FirstIndex, g.log.lastIndex()))
	}
	if g.forgotten != nil && !g.forgotten.After(g.log.end()) {
		g.forgotten = nil
	}
	g.writes.finished(g.ticks)
	g.deliver(job.replies)
}

func (g *group) deliver(replies []reply) {
	for _, r := range replies {
		switch r.local.GetType() {
		case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
			g.gateVote(r.local, g.recoveryState, g.forgotten)
		case raftpb.MsgAppResp:
			if g.leadsIn(r.local.GetTerm()) {
				g.lead.takeOwnAppend(r.local)
			}
		case raftpb.MsgStorageAppendResp:
			g.step(r.local)
		default:
			g.host.outbox.post(r.to, r.remote)
		}
	}
}
