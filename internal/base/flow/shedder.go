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

	mu       task.BriefMutex
	overload overload
	// inFlight has the keys that have requests in the Limit or waiting for it.
	inFlight map[Key]int
}

// NewShedder returns a Shedder in front of a new Limit.
func NewShedder(rt task.Runtime, config Config) *Shedder {
	return &Shedder{Limit: NewLimit(rt, config), overload: newOverload(rt.Elapsed()), inFlight: map[Key]int{}}
}

// Permit is a request that a Shedder has let in. It must be released, once.
type Permit struct {
	shedder *Shedder
	claim   Claim
	began   time.Duration
}

// Acquire is like that of a Limit. After an error there is nothing to release.
func (s *Shedder) Acquire(ctx context.Context, key Key, weight int64) (Permit, error) {
	permit := Permit{s, s.Limit.Claim(key), s.Limit.rt.Elapsed()}
	if !s.admit(key, permit.began) {
		s.Limit.noteRefusal(key)
		return Permit{}, ErrOverloaded
	}
	if err := permit.claim.Grow(ctx, weight); err != nil {
		permit.Release()
		return Permit{}, err
	}
	return permit, nil
}

// TryAcquire is Acquire that never waits. Its failure does not count as a refusal.
func (s *Shedder) TryAcquire(key Key, weight int64) (_ Permit, ok bool) {
	permit := Permit{shedder: s, began: s.Limit.rt.Elapsed()}
	if permit.claim, ok = s.Limit.TryAcquire(key, weight); !ok || !s.admit(key, permit.began) {
		permit.claim.Release()
		return Permit{}, false
	}
	return permit, true
}

// Sheds refuses a request that Acquire would refuse now, before its caller has spent anything on it.
func (s *Shedder) Sheds(key Key) bool {
	if !s.shedding.Load() {
		return false
	}
	now := s.Limit.rt.Elapsed()
	s.mu.Lock()
	refused := s.refuses(key, now)
	if s.mu.Unlock(); refused {
		s.Limit.noteRefusal(key)
	}
	return refused
}

// refuses spares a key that has no more than an equal share, so that the excess is taken from those who cause it.
func (s *Shedder) refuses(key Key, now time.Duration) bool {
	o := &s.overload
	refused := o.full(now) && s.inFlight[key]*len(s.inFlight) >= o.limit
	if refused {
		o.refusedAt = now
	}
	if shedding := o.limit > 0; shedding != s.shedding.Load() {
		s.shedding.Store(shedding)
	}
	return refused
}

func (s *Shedder) admit(key Key, now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refuses(key, now) {
		return false
	}
	s.overload.begin(now)
	s.inFlight[key]++
	return true
}

// Release ends the request.
func (p *Permit) Release() {
	p.claim.Release()
	s, key, now := p.shedder, p.claim.key, p.shedder.Limit.rt.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inFlight[key]--; s.inFlight[key] == 0 {
		delete(s.inFlight, key)
	}
	s.overload.end(now, now-p.began, len(s.inFlight))
}
