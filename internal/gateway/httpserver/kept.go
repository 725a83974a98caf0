package httpserver

import (
	"container/list"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/tcp"
)

// A kept connection has no place in the line between two requests. So a write that has come on it can still be unknown when
// its client's next one, on another connection, asks for its turn. That one therefore looks at the kept connections
// of its key, and lets the writes go first that the kernel dates before it.

// keep notes a connection that may be sent another request. It takes the line only for a connection's first, or for another key.
func (s *session) keep() {
	if s.keptKey == s.conn.key {
		return
	}
	l := s.line
	l.lock(s)
	defer l.unlock(s)
	if l.forget(s); l.kept[s.conn.key] == nil {
		l.kept[s.conn.key] = list.New()
	}
	s.kept, s.keptKey = l.kept[s.conn.key].PushFront(s), s.conn.key
}

// forget undoes keep. The caller holds the line.
func (l *line) forget(s *session) {
	if s.kept == nil {
		return
	}
	if l.kept[s.keptKey].Remove(s.kept); l.kept[s.keptKey].Len() == 0 {
		delete(l.kept, s.keptKey)
	}
}

// keptBeside returns up to so many other kept connections of this turn's client, and some that will be kept once their first write has ended.
func (t *turn) keptBeside(most int) (others, opening []*session) {
	l := t.session.line
	l.lock(t.session)
	defer l.unlock(t.session)
	if kept := l.kept[t.key]; kept != nil {
		for place := kept.Front(); place != nil && len(others) < most; place = place.Next() {
			if other := place.Value.(*session); other != t.session {
				others = append(others, other)
			}
		}
	}
	for _, other := range t.nearest(mostLooks, func(other *turn) bool { return other.first && other.whole && !other.unawaited && other.key == t.key }) {
		opening = append(opening, other.session)
	}
	return others, opening
}

// awaitKept waits until the kept connections have said what the bytes that they hold are for, and puts their earlier writes
// before this one. It returns the connections of some of those, as more may lie behind them.
func (t *turn) awaitKept(unawaited bool) []*session {
	most, patience := mostLooks, shortWait
	if unawaited || t.session.conn.age.Left() {
		if patience = turnWait; t.first {
			most = mostTurns
		}
	} else if !t.first && !t.heedsKept {
		return nil
	}
	others, earlier := t.keptBeside(most)
	asked := time.Now()
	var writes []*turn
	for _, other := range others {
		write := t.awaitWriteOf(other, patience)
		if late := other.lateWrite.Load(); late != nil && late.declaredName == t.declaredName && late.arrived.Before(t.arrived) {
			t.follow(late)
		}
		if write != nil && write.arrived.Before(t.arrived) {
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b *turn) int { return a.arrived.Compare(b.arrived) }) // They take their places in this order.
	for _, write := range writes {
		other := write.session
		if write.rank > t.rank {
			t.letIn(write)
		}
		if t.Partial && write.declaredName == t.declaredName { // Its client may be just about to leave.
			t.poll(other, asked.Add(sender.Simultaneous), func() bool { return other.write.Load() != write })
		}
		if len(earlier) < 2*mostLooks {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// awaitWriteOf returns the write that another connection is busy with, or is about to be.
func (t *turn) awaitWriteOf(other *session, patience time.Duration) (write *turn) {
	own, end := t.session.conn.age, int64(-1)
	t.poll(other, own.came.To.Add(turnWait), func() bool {
		if write = other.write.Load(); write != nil {
			return true
		}
		used, received, quiet := other.conn.age.inbox.Backlog()
		if end < 0 {
			end = received
		}
		if write = other.write.Load(); write != nil || used >= end || quiet > 0 {
			return true
		}
		waited := time.Since(own.came.To)
		if other.answering.Load() { // An answer may never end.
			return waited > headWait || waited > patience && !own.Left()
		}
		return waited > patience && (waited > headWait || !t.heedsKept) && !own.Left()
	})
	return write
}

// followsUnread reports whether another connection holds a request that came before this one, and not just the rest of a body.
func (t *turn) followsUnread(other *session) bool {
	write := other.write.Load()
	if write != nil && write.followed {
		return true
	}
	return (write == nil || write.bodyIn.Load()) && tcp.FirstArrival(other.conn).Before(t.arrived)
}

// follow keeps this write from being refused for an earlier one to its name that was read later, unless a third may lie between them.
func (t *turn) follow(other *turn) {
	if last, isRival := t.session.rival(t.Names[0]); !isRival || last.connection == other.session.number {
		t.session.conn.age.follow(other.stamp)
	}
}

// letIn moves another write before this one, unless it is over.
func (t *turn) letIn(other *turn) {
	l := t.session.line
	l.update(t, func(t *turn) {
		l.seat(bystander{rank: other.rank, turn: other})
		for count, place := 0, t.place.Next(); count < mostTurns && place != nil; count, place = count+1, place.Next() {
			if place == other.place {
				l.turns.MoveBefore(place, t.place)
				return
			}
			place.Value.(*turn).wake() // The other may be waiting for it.
		}
	})
}

// patienceWithKept is for two writes that both look awaited. This one's client may be just about to leave.
func (t *turn) patienceWithKept(other *turn, asked time.Time) time.Time {
	switch {
	case !t.heedsKept || !other.arrived.Before(t.arrived):
		return asked
	case other.Partial || other.Batch || other.arriving():
		return asked.Add(shortWait)
	default:
		return asked.Add(headWait)
	}
}

// followsHangUp reports whether an append on a kept connection may have to wait for the first write of
// another, whose client has left. It takes no mutex, and asks the kernel about few connections that are still open.
func (t *turn) followsHangUp() bool {
	const mostOpen = 4
	l, open := t.session.line, 0
	for back, last := uint64(0), l.joined.Load(); back < mostLooks && open < mostOpen; back++ {
		other := l.newest[(last-back)%mostLooks].Load()
		if other == nil || other.rank > t.rank || !t.mayConcern(other) {
			continue
		}
		if !other.session.conn.age.mayHaveLeft() {
			open++
			continue
		}
		t.poll(other.session, t.session.conn.age.came.To.Add(headWait), func() bool { return other.known.Load() || !t.mayConcern(other) })
		if other.known.Load() && other.newest.Load() != nil && t.mayConcern(other) {
			return true
		}
	}
	return false
}

// isHungUp reports whether the client of an append on a kept connection has left, after it had waited for each answer so far.
func (t *turn) isHungUp() bool { return !t.session.pipelined && t.session.conn.age.Left() }

// awaitHangUps gives either kind of append its turn.
func (t *turn) awaitHangUps() {
	l, a := t.session.line, t.session.conn.age
	t.afterHangUp = true
	l.update(t, func(t *turn) { l.seat(bystander{rank: t.rank, turn: t}) })
	if a.step(); t.isHungUp() {
		t.awaitKept(true)
		t.queues = t.mayQueue()
	}
	a.resume(t.awaitObstacles(time.Now()))
}

// mayConcern goes by what is known of a first turn without the line.
func (t *turn) mayConcern(other *turn) bool {
	if key := other.applicant.Load(); key != nil && *key != t.key {
		return false
	}
	if other.session.write.Load() != other {
		return true
	}
	return !other.arrived.After(t.arrived) && (other.declaredName == t.declaredName || other.declaredName == 0 || t.declaredName == 0)
}
