package raftgroup

import "math"

// maxProposals bounds the proposers that wait on one group.
const maxProposals = 8192

// proposals are the log entries of one replica whose proposers wait for an outcome.
// Each proposer is answered exactly once.
type proposals struct {
	waiting []*proposal // by index
}

type proposal struct {
	index, term uint64
	sinceTick   int
	deadline    int // in ticks; set once the term is over
	finish      func(result any, err error)
}

func (q *proposals) full() bool { return len(q.waiting) >= maxProposals }

// add follows the log's newest entry, which has replaced any others from its index on.
func (q *proposals) add(index, term uint64, now int, finish func(result any, err error)) {
	q.abandonFrom(index)
	q.waiting = append(q.waiting, &proposal{index: index, term: term, sinceTick: now, deadline: math.MaxInt, finish: finish})
}

// waitedTicks is how long the oldest has been waiting.
func (q *proposals) waitedTicks(now int) int {
	if len(q.waiting) == 0 {
		return 0
	}
	return now - q.waiting[0].sinceTick
}

// answer ends the proposals at or before an applied entry.
func (q *proposals) answer(applied outcome, notLeader func() error) {
	for len(q.waiting) > 0 && q.waiting[0].index <= applied.index {
		switch p := q.takeOldest(); {
		case p.index < applied.index:
			p.finish(nil, ErrUnknown)
		case p.term == applied.term:
			p.finish(applied.result, nil)
		default: // Another leader's entry took its place.
			p.finish(nil, notLeader())
		}
	}
}

// setDeadline has expire give up on all that wait now, at that tick or sooner.
func (q *proposals) setDeadline(tick int) {
	for _, p := range q.waiting {
		p.deadline = min(p.deadline, tick)
	}
}

func (q *proposals) expire(now int) {
	for len(q.waiting) > 0 && q.waiting[0].deadline <= now {
		q.takeOldest().finish(nil, ErrUnknown)
	}
}

func (q *proposals) abandonFrom(index uint64) {
	for last := len(q.waiting) - 1; last >= 0 && q.waiting[last].index >= index; last-- {
		q.waiting[last].finish(nil, ErrUnknown)
		q.waiting = q.waiting[:last]
	}
}

func (q *proposals) takeOldest() *proposal {
	p := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	return p
}
