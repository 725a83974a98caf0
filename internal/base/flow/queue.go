package flow

import (
	"slices"
	"sort"
)

// waiter is a claim that waits to grow.
type waiter struct {
	held, wanted int64
	granted      chan struct{}
}

// place is where a claim that holds so much belongs in its account's queue. Those that
// hold the most go first, as they are nearest to finishing and giving it all back.
// Among equals, the one that came first does.
func (a *account) place(held int64) int {
	return sort.Search(len(a.waiters), func(i int) bool { return a.waiters[i].held < held })
}

// isNext reports whether a claim that holds so much would be the first in the queue.
func (a *account) isNext(held int64) bool { return len(a.waiters) == 0 || a.waiters[0].held < held }

func (l *Limit) enqueue(a *account, held, wanted int64) *waiter {
	w := &waiter{held: held, wanted: wanted, granted: make(chan struct{})}
	if len(a.waiters) == 0 {
		l.waiting = append(l.waiting, a)
	}
	a.waiters = slices.Insert(a.waiters, a.place(held), w)
	a.blocked += held
	l.total.blocked += held
	l.dispatch() // It may have been the last that could go on.
	return w
}

// dequeue takes a waiter out of its queue. A key that has more goes behind the other keys.
func (l *Limit) dequeue(a *account, index int) {
	w := a.waiters[index]
	if index == 0 {
		a.waiters[0], a.waiters = nil, a.waiters[1:]
	} else {
		a.waiters = slices.Delete(a.waiters, index, index+1)
	}
	a.blocked -= w.held
	l.total.blocked -= w.held
	l.waiting = slices.DeleteFunc(l.waiting, func(other *account) bool { return other == a })
	if len(a.waiters) > 0 {
		l.waiting = append(l.waiting, a)
	}
}

// abandon ends a wait. It returns false if the claim has been granted meanwhile.
func (l *Limit) abandon(a *account, w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := slices.Index(a.waiters, w)
	if index < 0 {
		return false
	}
	l.dequeue(a, index)
	l.dispatch() // A smaller claim may have been waiting behind it.
	l.forgetIfIdle(a)
	return true
}

// dispatch lets all waiters go on that can.
func (l *Limit) dispatch() {
	for len(l.waiting) > 0 {
		a := l.next()
		if a == nil {
			return
		}
		w := a.waiters[0]
		l.dequeue(a, 0)
		l.charge(a, w.wanted)
		close(w.granted)
	}
}

// next returns the account whose first waiter is to go on, if any can: of those that
// are allowed to, the one that holds least.
func (l *Limit) next() (next *account) {
	for _, a := range l.waiting {
		if (next == nil || a.held < next.held) && l.allows(a, a.waiters[0].wanted) {
			next = a
		}
	}
	if next != nil || !l.total.deadlocked() {
		return next
	}
	for _, a := range l.waiting {
		if next == nil || a.waiters[0].held > next.waiters[0].held {
			next = a
		}
	}
	return next
}
