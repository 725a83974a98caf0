package flow

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Shedder is a Limit that also adapts to the speed of whatever serves its requests. A Limit
// alone is sized for bursts and pauses, so under a lasting overload it holds a long queue, in
// which every request grows old. A Shedder then bounds the requests in flight to as many as
// are served promptly (overload.go), and refuses the others at once.
//
// It suits requests that all take about as long, and that never wait for a client.
type Shedder struct {
	// Limit is for metrics. It counts the Shedder's refusals too.
	Limit *Limit

	// shedding spares Sheds the mutex while there is no overload.
	shedding atomic.Bool

	// The Limit's mutex guards these too, so that a request takes one lock as it comes and one as it goes.
	overload overload
	// keys counts those that have requests in the Limit or waiting for it.
	keys int
	// askers counts only while there is a backlog.
	askers askers
}

// NewShedder returns a Shedder in front of a new Limit.
func NewShedder(rt task.Runtime, config Config) *Shedder {
	return &Shedder{Limit: NewLimit(rt, config), overload: newOverload(rt.Elapsed())}
}

// NoteBacklog says how many requests wait for their turn to ask, and for how long the first of them has. They count as in flight, and that
// time as latency. It is for a caller that finishes its requests before it begins others, and so has its queue in front of the Shedder.
func (s *Shedder) NoteBacklog(requests int, waited time.Duration) {
	s.Limit.mu.Lock()
	defer s.Limit.mu.Unlock()
	s.overload.backlog, s.overload.backlogWait = requests, waited
}

// Permit is a request that a Shedder has let in. It must be released, once.
type Permit struct {
	shedder *Shedder
	claim   Claim
	began   time.Duration
}

// Acquire is like that of a Limit. After an error there is nothing to release.
func (s *Shedder) Acquire(ctx context.Context, key Key, weight int64) (Permit, error) {
	l, permit := s.Limit, Permit{s, s.Limit.Claim(key), s.Limit.rt.Elapsed()}
	l.mu.Lock()
	a := l.account(key)
	if s.refuses(key, a, permit.began) {
		l.forgetIfIdle(a)
		l.mu.Unlock()
		l.noteRefusal(key)
		return Permit{}, ErrOverloaded
	}
	s.admit(key, a, permit.began)
	grown := permit.claim.growAtOnce(a, weight)
	if l.mu.Unlock(); grown {
		return permit, nil
	}
	if err := permit.claim.Grow(ctx, weight); err != nil {
		permit.Release()
		return Permit{}, err
	}
	return permit, nil
}

// TryAcquire is Acquire that never waits. Its failure does not count as a refusal.
func (s *Shedder) TryAcquire(key Key, weight int64) (_ Permit, ok bool) {
	l, permit := s.Limit, Permit{s, s.Limit.Claim(key), s.Limit.rt.Elapsed()}
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.account(key)
	if s.refuses(key, a, permit.began) || !permit.claim.growAtOnce(a, weight) {
		l.forgetIfIdle(a)
		return Permit{}, false
	}
	s.admit(key, a, permit.began)
	return permit, true
}

// Sheds refuses a request that Acquire would refuse now, before its caller has spent anything on it.
func (s *Shedder) Sheds(key Key) bool {
	if !s.shedding.Load() {
		return false
	}
	l, now := s.Limit, s.Limit.rt.Elapsed()
	l.mu.Lock()
	a := l.account(key)
	refused := s.refuses(key, a, now)
	l.forgetIfIdle(a)
	if l.mu.Unlock(); refused {
		l.noteRefusal(key)
	}
	return refused
}

// refuses spares a key that has no more than an equal share, so that the excess is taken from those who cause it.
// Behind a backlog, too few may be in flight to show the shares.
func (s *Shedder) refuses(key Key, a *account, now time.Duration) bool {
	o := &s.overload
	refused := o.full(now) && (a.permits*s.keys >= o.limit || o.inFlight < o.limit && s.askers.hasShare(key))
	if refused {
		o.refusedAt = now
		s.noteAsker(key)
	}
	if shedding := o.limit > 0; shedding != s.shedding.Load() {
		s.shedding.Store(shedding)
	}
	return refused
}

func (s *Shedder) noteAsker(key Key) {
	if s.overload.backlog > 0 {
		s.askers.note(key)
	}
}

func (s *Shedder) admit(key Key, a *account, now time.Duration) {
	s.noteAsker(key)
	s.overload.begin(now)
	if a.permits++; a.permits == 1 {
		s.keys++
	}
}

// Began returns the Runtime.Elapsed at which it was asked for.
func (p *Permit) Began() time.Duration { return p.began }

// Release ends the request.
func (p *Permit) Release() {
	s, l, now := p.shedder, p.shedder.Limit, p.shedder.Limit.rt.Elapsed()
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.account(p.claim.key)
	if a.permits--; a.permits == 0 {
		s.keys--
	}
	s.overload.end(now, now-p.began, s.keys)
	p.claim.giveBack(a, p.claim.held)
}
