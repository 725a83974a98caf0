package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// maxApplyingRounds is where a slow machine makes readers share larger rounds.
	maxApplyingRounds = 16
	// One round in wideEvery asks all members from the start, to find who is quickest now.
	wideEvery = 32
)

// reads are a leader's rounds of ReadIndex. One is under way at a time, and
// all who come meanwhile share the next.
type reads struct {
	rounds   uint64
	forming  *readRound
	asking   *readRound
	applying []*readRound // confirmed, and waiting for their index to be applied
	// quickest are the voters whose answers confirmed the last round.
	quickest []uint64
}

type readRound struct {
	number, index uint64
	done          chan struct{}
	err           error
	// Until a round is wide it asks only the quickest, and keeps the others' heartbeats here.
	wide     bool
	heldBack []reply
}

func (g *group) joinRead() (*readRound, error) {
	if g.lead == nil {
		return nil, g.notLeader()
	}
	r := &g.lead.reads
	if r.forming == nil {
		r.rounds++
		r.forming = &readRound{number: r.rounds, done: make(chan struct{}), wide: r.rounds%wideEvery == 0}
	}
	round := r.forming
	g.advanceReads()
	return round, nil
}

func (g *group) advanceReads() {
	// Until then the commit index may be behind an earlier leader's, which the
	// library overlooks in a group of one.
	if !g.established() {
		return
	}
	r := &g.lead.reads
	for len(r.applying) > 0 && r.applying[0].index <= g.applied.Index {
		close(r.applying[0].done)
		r.applying = r.applying[1:]
	}
	if r.asking == nil && r.forming != nil && len(r.applying) < maxApplyingRounds {
		r.asking, r.forming = r.forming, nil
		g.askForRead()
	}
}

func (g *group) askForRead() {
	r := &g.lead.reads
	r.asking.wide = r.asking.wide || !isQuorum(g.known.members.voters, func(node uint64) (RecoveryState, bool) {
		recoveryState, supporting := g.supporting(node)
		return recoveryState, supporting && slices.Contains(r.quickest, node)
	})
	g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.asking.number))
}

// holdsBack keeps a round's first heartbeat to a follower, unless that is among the quickest.
func (r *reads) holdsBack(to uint64, f *follower, heartbeat *Message) bool {
	first := heartbeat.Reads > f.readAsked
	f.readAsked = heartbeat.Reads
	if !first || r.asking == nil || r.asking.wide || slices.Contains(r.quickest, to) {
		return false
	}
	r.asking.heldBack = append(r.asking.heldBack, reply{to: to, remote: heartbeat})
	return true
}

// widen asks all members about a round, and about the one that it may be waiting behind.
func (g *group) widen(round *readRound) {
	if round.wide = true; g.lead == nil || g.lead.reads.asking == nil {
		return
	}
	asking := g.lead.reads.asking
	g.deliver(asking.heldBack)
	asking.wide, asking.heldBack = true, nil
}

func (g *group) readConfirmed(read raft.ReadState) {
	if g.lead == nil {
		return
	}
	r := &g.lead.reads
	if r.asking == nil || r.asking.number != binary.LittleEndian.Uint64(read.RequestCtx) {
		return
	}
	r.asking.index = read.Index
	r.quickest = r.quickest[:0]
	for _, node := range g.known.members.voters {
		if g.lead.followers[node].read == g.lead.followers[g.self].read {
			r.quickest = append(r.quickest, node)
		}
	}
	r.applying, r.asking = append(r.applying, r.asking), nil
	g.advanceReads()
}

func (r *reads) fail(err error) {
	for _, round := range append(r.applying, r.asking, r.forming) {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
}
