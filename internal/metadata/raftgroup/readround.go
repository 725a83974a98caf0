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

// reads are a leader's rounds of ReadIndex, in which a quorum confirms that it still leads.
// One round is asking at a time, and all readers who come meanwhile share the next. A round
// first asks only the quickest followers, and is widened to all if they are slow: a hedged request.
type reads struct {
	// rounds have been formed, and the one numbered confirmed was the last that a quorum answered.
	rounds, confirmed uint64

	forming  *readRound
	asking   *readRound
	applying []*readRound // confirmed, and waiting for their index to be applied
	// quickest are the voters whose answers confirmed the last round.
	quickest []uint64
	// moved, unless it is nil, is closed when more has been applied, or the term ends.
	moved chan struct{}
}

func (r *reads) nextApplied() <-chan struct{} {
	if r.moved == nil {
		r.moved = make(chan struct{})
	}
	return r.moved
}

func (r *reads) wake() {
	if r.moved != nil {
		close(r.moved)
		r.moved = nil
	}
}

type readRound struct {
	number, index uint64
	done          chan struct{}
	err           error
	// Until a round is wide it asks only the quickest, and keeps the others' heartbeats here.
	wide     bool
	heldBack []reply
	// stopHedge is set if a timer is to widen the round for the commands that wait on it.
	stopHedge func()
}

// join returns the round that a reader who comes now must wait for.
func (r *reads) join() *readRound {
	if r.forming == nil {
		r.rounds++
		r.forming = &readRound{number: r.rounds, done: make(chan struct{}), wide: r.rounds%wideEvery == 0}
	}
	return r.forming
}

// advanceReads ends the rounds whose index has been applied, and starts the next.
func (l *leadership) advanceReads(applied *State) {
	// Until the leader has applied an entry of its own term, its commit index may be
	// behind an earlier leader's. The library overlooks that in a group of one.
	if applied.Term != l.term {
		return
	}
	r := &l.reads
	for len(r.applying) > 0 && r.applying[0].index <= applied.Index {
		close(r.applying[0].done)
		r.applying = r.applying[1:]
	}
	if r.asking == nil && r.forming != nil && len(r.applying) < maxApplyingRounds {
		r.asking, r.forming = r.forming, nil
		l.askForRead()
	}
}

// askForRead has the library ask the followers about the round that is under way, if there is one.
func (l *leadership) askForRead() {
	r := &l.reads
	if r.asking == nil {
		return
	}
	r.asking.wide = r.asking.wide || !isQuorum(l.known.members.voters, func(node uint64) (RecoveryState, bool) {
		recoveryState, supporting := l.supporting(node)
		return recoveryState, supporting && slices.Contains(r.quickest, node)
	})
	l.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.asking.number))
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

// widen returns the heartbeats that the round under way has held back, for the caller to send.
func (r *reads) widen() (heldBack []reply) {
	if r.asking != nil {
		heldBack = r.asking.heldBack
		r.asking.wide, r.asking.heldBack = true, nil
	}
	return heldBack
}

func (l *leadership) readConfirmed(read raft.ReadState, applied *State) {
	r := &l.reads
	if r.asking == nil || r.asking.number != binary.LittleEndian.Uint64(read.RequestCtx) {
		return
	}
	r.asking.index, r.confirmed = read.Index, r.asking.number
	if r.asking.stopHedge != nil {
		r.asking.stopHedge()
	}
	r.quickest = r.quickest[:0]
	for _, node := range l.known.members.voters {
		if l.followers[node].read == l.own().read {
			r.quickest = append(r.quickest, node)
		}
	}
	r.applying, r.asking = append(r.applying, r.asking), nil
	l.advanceReads(applied)
}

func (r *reads) fail(err error) {
	r.wake()
	for _, round := range append(r.applying, r.asking, r.forming) {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
}
