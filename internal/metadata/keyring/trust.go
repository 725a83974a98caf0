package keyring

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// TrustFor bounds how long after its revocation a key can still be let in. A
	// gateway that the root group has not answered for so long lets in none of the
	// roster's keys. It outlasts several elections.
	TrustFor = 10 * time.Second
	// renewAfter is the age at which a gateway that keys are using asks again.
	renewAfter = time.Second
	// renewalPace bounds what requests with made-up keys can cost the root group.
	renewalPace = 50 * time.Millisecond
	maxWaiting  = 16 << 10
	// answerWithin is how long a key of cluster.json waits for the root group, once in an outage.
	answerWithin = time.Second
	// pausedAfter is longer than a root group that is down takes to fail a question.
	pausedAfter = 15 * time.Second
)

var (
	errCrowded   = errors.New("too many requests wait for their keys to be looked up")
	errNotJoined = errors.New("the gateway cannot tell whether the key is valid, as it has not joined its cluster yet")
)

// trust knows until when the gateway's copy of the roster may be believed. It
// counts from when the root group was asked, as an answer may be late.
type trust struct {
	rt       task.Runtime
	root     Root
	until    atomic.Int64
	renewing atomic.Bool
	// untilByShards is until on the shards' clocks, or zero. Those go on while this machine is paused.
	untilByShards atomic.Int64
	// overdueAt is when the oldest question that the root group has not answered becomes overdue, or zero.
	overdueAt atomic.Int64
	renewals  *task.Batcher[*renewal]
}

type renewal struct {
	done chan struct{}
	err  error
}

func newTrust(rt task.Runtime, root Root) *trust {
	t := &trust{rt: rt, root: root}
	limits := task.BatchLimits{Workers: 1, BatchWeight: maxWaiting, QueueWeight: maxWaiting, Pace: func(int) time.Duration { return renewalPace }}
	t.renewals = task.NewBatcher(rt, limits, t.ask)
	return t
}

// holds never blocks. It renews in the background, well before it has to say no.
func (t *trust) holds() bool {
	if until := t.untilByShards.Load(); until != 0 && t.root.Heard() > until {
		return false
	}
	left := time.Duration(t.until.Load()) - t.rt.Elapsed()
	if left > 0 && left < TrustFor-renewAfter {
		t.renewInBackground()
	}
	return left > 0
}

func (t *trust) renewInBackground() {
	if !t.renewing.Load() && t.renewing.CompareAndSwap(false, true) {
		t.renewals.Add(&renewal{done: make(chan struct{})}, 1) // If there is no room, others are asking.
	}
}

// confirm waits for a renewal if one is needed.
func (t *trust) confirm(ctx context.Context) error {
	if t.holds() {
		return nil
	}
	return t.renew(ctx)
}

// tryToRenew waits briefly for a renewal that is needed, unless the root group is known to be silent.
func (t *trust) tryToRenew(ctx context.Context) {
	if t.holds() {
		return
	}
	if overdueAt := time.Duration(t.overdueAt.Load()); overdueAt != 0 && t.rt.Elapsed() >= overdueAt {
		t.renewInBackground()
		return
	}
	ctx, cancel := t.rt.WithTimeout(ctx, answerWithin)
	defer cancel()
	_ = t.renew(ctx) // The caller goes on either way.
}

// renew returns once the gateway's roster has every change made before the call.
func (t *trust) renew(ctx context.Context) error {
	r := &renewal{done: make(chan struct{})}
	if !t.renewals.Add(r, 1) {
		return errCrowded
	}
	if !t.rt.Wait(ctx, r.done, task.Forever) {
		return ctx.Err()
	}
	if r.err != nil {
		return fmt.Errorf("the gateway cannot tell whether the request is allowed: %s", r.err.Error())
	}
	return nil
}

func (t *trust) ask(_ int, waiting []*renewal) {
	asked, askedByShards := t.rt.Elapsed(), t.root.ShardTime()
	t.overdueAt.CompareAndSwap(0, int64(asked+answerWithin))
	_, err := t.root.RefreshRoster(context.Background())
	if now := t.rt.Elapsed(); err != nil && now-asked > pausedAfter { // A pause of this process may have used up the time.
		asked, askedByShards = now, t.root.ShardTime()
		_, err = t.root.RefreshRoster(context.Background())
	}
	if err == nil {
		t.overdueAt.Store(0)
		if askedByShards.Unix() > 0 {
			t.untilByShards.Store(askedByShards.Add(TrustFor).UnixNano())
		}
		t.until.Store(int64(asked + TrustFor))
	}
	t.renewing.Store(false)
	for _, r := range waiting {
		r.err = err
		close(r.done)
	}
}
