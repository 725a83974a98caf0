package raftgroup

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"fernhill.example/quarry/internal/base/health"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// maxApplyingRounds is where a slow machine makes readers share larger rounds.
	maxApplyingRounds = 16
	// One round in wideEvery asks all members from the start, to find who is quickest now.
	wideEvery = 32
	// These bound how long a round waits for the quickest quorum before it asks all, and so what a follower that stalls can cost it.
	leastNarrow, longestNarrow = 2 * time.Millisecond, 100 * time.Millisecond
)

// reads are a leader's rounds of ReadIndex, in which a quorum confirms that it still leads.
// All readers who come while one is asking share the next. That begins when the first is confirmed, or with the group's next
// entry, whose envelope it shares. A round first asks only the quickest followers, and is widened to all if they are slow: a hedged request.
type reads struct {
	// rounds have been formed, and the one numbered confirmed was the last that a quorum answered.
	rounds, confirmed uint64

	forming *readRound
	// asking is the latest round that waits for its quorum, or nil. earlier are the others, in their order.
	asking   *readRound
	earlier  []*readRound
	applying []*readRound // confirmed, and waiting for their index to be applied
	// quickest are the voters whose answers confirmed the last round.
	quickest []uint64
	// hedging is set with the first round.
	hedging *hedging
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
	// widenedAt is zero unless it has held some back for too long. stopHedge is set if a timer was to see to that.
	askedAt, widenedAt time.Duration
	stopHedge          func()
}

// hedging widens the rounds that are late.
type hedging struct {
	rt       task.Runtime
	patience *health.Patience
	widen    func(late *readRound)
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
	if r.asking == nil {
		l.beginForming()
	}
}

// beginForming starts the next round, if there is one. The leader must have applied an entry of its term.
func (l *leadership) beginForming() {
	r := &l.reads
	if r.forming == nil || len(r.earlier)+len(r.applying) >= maxApplyingRounds {
		return
	}
	if r.asking != nil {
		r.earlier = append(r.earlier, r.asking)
	}
	round, h := r.forming, r.hedging
	r.asking, r.forming, round.askedAt = round, nil, h.rt.Elapsed()
	if l.askForRead(); !round.wide {
		round.stopHedge = h.rt.AfterFunc(h.patience.Value(), func() { h.widen(round) })
	}
}

// askForRead has the library ask the followers about the rounds that are under way, if there are any.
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

// widen returns the heartbeats that the rounds under way have held back, for the caller to send.
func (r *reads) widen() (heldBack []reply) {
	if r.asking == nil {
		return nil
	}
	for _, round := range append(r.earlier, r.asking) {
		if len(round.heldBack) > 0 {
			heldBack, round.widenedAt = round.heldBack, r.hedging.rt.Elapsed() // The latest stand for all.
		}
		round.wide, round.heldBack = true, nil
	}
	return heldBack
}

// readConfirmed ends the asking of a round, and of those before it.
func (l *leadership) readConfirmed(read raft.ReadState, applied *State) {
	r, number := &l.reads, binary.LittleEndian.Uint64(read.RequestCtx)
	for r.asking != nil && r.confirmed < number {
		round := r.asking
		if len(r.earlier) > 0 {
			round, r.earlier = r.earlier[0], r.earlier[1:]
		} else {
			r.asking = nil
		}
		round.index, r.confirmed, r.applying = read.Index, round.number, append(r.applying, round)
		if round.stopHedge != nil {
			round.stopHedge()
		}
		if l.findQuickest() && round.widenedAt != 0 { // The time that a stalled follower has cost says nothing about the next round.
			round.askedAt = round.widenedAt
		}
		r.hedging.patience.Note(r.hedging.rt.Elapsed() - round.askedAt)
	}
	l.advanceReads(applied)
}

// findQuickest reports whether one of them is new.
func (l *leadership) findQuickest() (changed bool) {
	r, voters := &l.reads, l.known.members.voters
	answered := quorumValue(voters, func(node uint64) (uint64, RecoveryState) { return l.followers[node].read, Confirmed })
	var quickest []uint64
	for _, node := range voters {
		if l.followers[node].read >= answered {
			quickest, changed = append(quickest, node), changed || !slices.Contains(r.quickest, node)
		}
	}
	r.quickest = quickest
	return changed
}

func (r *reads) fail(err error) {
	r.wake()
	for _, round := range slices.Concat(r.applying, r.earlier, []*readRound{r.asking, r.forming}) {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
}
