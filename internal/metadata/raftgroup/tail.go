package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// A leader sends its panel the commands that follow its applied entry while the logs write them, so that all those fsyncs
// share a round. A store that is ahead of the logs may then mean a power cut or a rollback, and nobody can tell which.
// So the next leader finishes the write in both cases (see seal.go).
//
// A tail has only stamped commands, of the term of its point. Any other entry must be applied before the stores hear of it or
// of what follows. So adopting a tail never replaces an entry, and never changes the members, the panel or the timeline.

const (
	// maxTailBytes bounds what a store is sent, and keeps, of one group. Commands beyond that take a round more.
	maxTailBytes = 1 << 20
	secretBytes  = 32
)

// tail is the entries that a leader has added and not yet applied.
type tail struct {
	first   uint64
	entries []tailEntry
	// cipher is made from the applied secret, once it is needed.
	cipher *witness.Cipher
}

type tailEntry struct {
	stamp uint64
	// data is nil unless the stores may have the entry.
	data      []byte
	encrypted *timeline.TailEntry
}

func (t *tail) add(entries []*raftpb.Entry, term uint64) {
	for _, entry := range entries {
		if entry.GetTerm() != term {
			continue
		}
		if len(t.entries) == 0 {
			t.first = entry.GetIndex()
		}
		_, stamp, _ := decodePayload(entry.Data)
		if t.entries = append(t.entries, tailEntry{stamp: stamp}); stamp != 0 && !concernsGroup(entry) {
			t.entries[len(t.entries)-1].data = entry.Data
		}
	}
}

func (t *tail) applied(before, now *State) {
	if now.Index >= t.first {
		count := min(now.Index+1-t.first, uint64(len(t.entries)))
		t.first, t.entries = t.first+count, slices.Delete(t.entries, 0, int(count))
	}
	if !slices.Equal(before.TailSecret, now.TailSecret) {
		t.cipher = nil
	}
}

// sendable returns the entries that the stores may have now.
func (g *group) sendable() []tailEntry {
	if !g.established() || g.history.GetPanel() == nil || g.applied.TailSecret == nil {
		return nil
	}
	entries, bytes := g.lead.tail.entries, 0
	for i, entry := range entries {
		if bytes += len(entry.data); entry.data == nil || bytes > maxTailBytes {
			return entries[:i]
		}
	}
	return entries
}

// announceLogged has the panel told of the newest entry, if it may have that.
func (g *group) announceLogged() {
	if count := len(g.sendable()); count > 0 && count == len(g.lead.tail.entries) {
		g.host.config.Logged(witness.QuorumOf(g.history.Panel), g.point(g.known.lastIndex, g.lead.term))
	}
}

// Tail returns what to tell a store: this node's applied point, and if it leads, the commands that follow. It is nil before the group's first timeline.
func (h *Host) Tail(group uint32) (u *timeline.Update) {
	g := h.group(group)
	g.look(func() {
		if g.history == nil {
			return
		}
		u = &timeline.Update{Latest: g.point(g.applied.Index, g.applied.Term)}
		entries, previous := g.sendable(), u.Latest.Stamp
		for i := range entries {
			t, entry := &g.lead.tail, &entries[i]
			if t.cipher == nil {
				t.cipher = witness.NewCipher(g.applied.TailSecret)
			}
			if entry.encrypted == nil {
				entry.encrypted = t.cipher.Encrypt(witness.Place{Term: g.lead.term, Index: t.first + uint64(i), Stamp: entry.stamp, PreviousStamp: previous}, entry.data)
			}
			u.Entries, previous = append(u.Entries, entry.encrypted), entry.stamp
		}
	})
	return u
}

// StampsBefore returns those of the entries from an index up to a point's, which it leaves out.
// It returns nil unless this node's replica has them all, and the point's, in the point's term.
func (h *Host) StampsBefore(p *timeline.Point, from uint64) (stamps []uint64) {
	g := h.group(p.Group)
	g.look(func() {
		if !g.hasTail(p, &timeline.Tail{LastIndex: p.Index, LastStamp: p.Stamp}) {
			return
		}
		for index := from; index < p.Index; index++ {
			term, stamp, found := g.entryAt(index)
			if stamps = append(stamps, stamp); !found || term != p.Term {
				stamps = nil
				return
			}
		}
	})
	return stamps
}

// proposeSecret begins each term, and follows each removal. So a former member can neither read a tail nor forge one.
func (g *group) proposeSecret() {
	if !g.host.config.ElectsWithPanel(g.id) {
		return
	}
	var secret []byte
	for len(secret) < secretBytes {
		secret = binary.LittleEndian.AppendUint64(secret, g.host.rt.Random())
	}
	// A leader that has no room for it is about to be replaced.
	_ = g.node.Propose(encodePayload(secretKind, g.host.rt.Random()|1, secret))
}

// lastSecret returns the one that holds at the end of the log.
func (g *group) lastSecret() []byte {
	for l, index := g.log, g.log.lastIndex(); index > max(g.applied.Index, l.baseIndex); index-- {
		if kind, _, secret := decodePayload(l.entries[index-l.baseIndex-1].data); kind == secretKind {
			return secret
		}
	}
	return g.applied.TailSecret
}

// HasTail reports whether this node's replica has the last entry of a store's tail, which follows a point that it holds.
func (h *Host) HasTail(p *timeline.Point, t *timeline.Tail) (has bool) {
	g := h.group(p.GetGroup())
	g.look(func() { has = g.hasTail(p, t) })
	return has
}

func (g *group) hasTail(p *timeline.Point, t *timeline.Tail) bool {
	term, stamp, found := g.entryAt(t.GetLastIndex())
	return found && term == p.GetTerm() && stamp == t.GetLastStamp()
}

// Covers reports whether a store's tail, which may be nil, has no acknowledged write that this node's replica lacks. The replica must hold its point.
func (h *Host) Covers(p *timeline.Point, t *timeline.Tail) (covered bool) {
	if t == nil {
		return true
	}
	g := h.group(p.GetGroup())
	g.look(func() { covered = g.covers(p, t) })
	return covered
}

// covers is also true of a tail that a later leader has dealt with, or whose places a quorum has filled with this replica's entries.
// One machine that resumes from a snapshot can leave such a tail on a few stores.
func (g *group) covers(p *timeline.Point, t *timeline.Tail) bool {
	witnessed := max(g.witnessedIndex(), g.applied.Index-uint64(len(g.applied.UnwitnessedTerms)))
	return t == nil || p.GetTerm() < g.log.end().Term || p.GetRecoveries() < g.history.GetRecoveries() || g.hasTail(p, t) ||
		t.LastIndex <= witnessed
}

// Commands returns a leader's entries after one index and up to another. It reports false unless all
// are still at hand, and are commands of the view's term whose stamps the view's time has reached.
func (h *Host) Commands(group uint32, view *View, after, upTo uint64) (commands [][]byte, ok bool) {
	g := h.group(group)
	g.look(func() {
		if !g.leadsIn(view.Term) {
			return
		}
		for index, l, t := after+1, g.log, &g.lead.tail; index <= upTo; index++ {
			var data []byte
			if index >= t.first && index-t.first < uint64(len(t.entries)) {
				data = t.entries[index-t.first].data
			} else if term, _ := l.termAt(index); term == view.Term && index > l.baseIndex && !l.entries[index-l.baseIndex-1].changesMembers {
				data = l.entries[index-l.baseIndex-1].data
			}
			kind, stamp, command := decodePayload(data)
			if kind != commandKind || int64(stamp) > view.Now.UnixNano() {
				return
			}
			commands = append(commands, command)
		}
		ok = true
	})
	return commands, ok
}
