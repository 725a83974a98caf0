package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	firstPause = 10 * time.Millisecond
	maxPause   = time.Second
	// maxConcurrentRetries is how many of a client's requests are repeated at a time after a 429. A refusal
	// costs a gateway CPU too, and if all came back each second, they would soon outnumber the new requests.
	maxConcurrentRetries = 256
)

// backoff spaces out the repeats that follow a run of failures, and ends them.
type backoff struct {
	limit        time.Duration
	firstFailure time.Time
	pause        time.Duration
	// retrySlots is the client's semaphore for repeats, and hasSlot says that this request
	// holds a slot of it. If it is nil, no slot is needed.
	retrySlots chan struct{}
	hasSlot    bool
	// quietUntil is when the pause that the last 429 asked for is over, or a second of it.
	quietUntil time.Time
}

// newBackoff must be ended, if it may have waited after a 429.
func (c *Client) newBackoff() backoff {
	return backoff{limit: c.options.RetryFor, retrySlots: c.retrySlots}
}

// wait returns nil once it is time for the next attempt, and otherwise the
// error to give up with.
func (b *backoff) wait(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if b.firstFailure.IsZero() || errors.Is(failure, errTooHasty) {
		b.firstFailure = time.Now()
	}
	refusal, refused := errors.AsType[*Error](failure)
	overloaded := refused && refusal.Status == http.StatusTooManyRequests
	if b.pause = min(max(2*b.pause, firstPause), maxPause); overloaded {
		b.pause = max(b.pause, min(refusal.retryAfter, maxPause)) // Those refused together must not come back together.
		b.quietUntil = time.Now().Add(min(refusal.retryAfter, maxPause))
	}
	pause, left := rand.N(b.pause), b.limit-time.Since(b.firstFailure)
	if refused {
		pause += refusal.retryAfter
	}
	if pause > left {
		if refused {
			return failure
		}
		return fmt.Errorf("cluster %w: %w", ErrUnavailable, failure)
	}
	select {
	case <-time.After(pause):
	case <-ctx.Done():
		return fmt.Errorf("%w, after: %w", ctx.Err(), failure)
	}
	if overloaded && b.retrySlots != nil && !b.hasSlot {
		return b.awaitSlot(ctx, failure, left-pause)
	}
	return nil
}

func (b *backoff) awaitSlot(ctx context.Context, failure error, timeout time.Duration) error {
	select {
	case b.retrySlots <- struct{}{}:
		b.hasSlot = true
		return nil
	case <-time.After(timeout):
		return failure
	case <-ctx.Done():
		return fmt.Errorf("%w, after: %w", ctx.Err(), failure)
	}
}

// end gives the request's slot to another. If the request has only just been refused, the slot
// sits out that pause first, or else each request that gave up would bring a refusal forward.
func (b *backoff) end() {
	if b.hasSlot {
		b.hasSlot = false
		slots := b.retrySlots
		time.AfterFunc(time.Until(b.quietUntil), func() { <-slots })
	}
}
