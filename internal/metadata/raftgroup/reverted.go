package raftgroup

import (
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A machine that is reverted to a snapshot of its memory has old disks, but has not restarted, and so takes
// itself for confirmed. Its peers can tell. Each envelope carries the sequence of its sender's marks, and
// the highest that the sender has heard from the receiver. That can lie ahead only if the receiver has gone back.

// sequences holds the highest sequence that each peer has sent.
type sequences struct {
	mu    sync.Mutex
	heard map[uint64]uint64
}

func (s *sequences) hear(e *Envelope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.Sequence > s.heard[e.From] {
		s.heard[e.From] = e.Sequence
	}
}

func (s *sequences) of(node uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard[node]
}

// checkReverted comes before an envelope's messages. If its sender has known a later state of this
// node, every replica goes on as if it had restarted.
func (h *Host) checkReverted(e *Envelope) {
	h.sequences.hear(e)
	if e.HeardSequence <= h.marks.sequence.Load() || e.HeardSequence > maxCounter {
		return
	}
	h.config.Logger.Warn("a peer has known a later state of this node, which must have gone back to a snapshot, so its replicas count as restarted")
	h.witnessReport.Store(nil)
	for _, g := range h.allGroups() {
		g.doUnsent(g.reincarnate)
	}
	// Only now, or another envelope might meet a replica that is still confirmed.
	for own := h.marks.sequence.Load(); own < e.HeardSequence; own = h.marks.sequence.Load() {
		h.marks.sequence.CompareAndSwap(own, e.HeardSequence+sequenceGap)
	}
}

func (g *group) reincarnate() {
	g.incarnation, g.recoveryState = g.host.rt.Random(), min(g.recoveryState, Unconfirmed)
	g.known.acknowledged, g.election.grants = 0, nil
	if g.known.role == raft.StateLeader || g.known.role == raft.StateCandidate {
		g.stepDown("this node has gone back", raftpb.MsgHeartbeatResp)
	}
}
