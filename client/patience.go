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
	// maxInsisting is how many of a client's requests are repeated at a time after a 429. A refusal
	// costs a gateway CPU too, and if all came back each second, they would soon outnumber the new requests.
	maxInsisting = 256
)

// patience spaces out the repeats that follow a run of failures, and ends them.
type patience struct {
	limit        time.Duration
	firstFailure time.Time
	pause        time.Duration
	// insisting has an element for each request of the client that has its turn, as this one has if
	// hasTurn is set. If it is nil, no turn is needed.
	insisting chan struct{}
	hasTurn   bool
}

// patience must be ended, if it may have waited after a 429.
func (c *Client) patience() patience {
	return patience{limit: c.options.RetryFor, insisting: c.insisting}
}

// wait returns nil once it is time for the next attempt, and otherwise the
// error to give up with.
func (p *patience) wait(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if p.firstFailure.IsZero() {
		p.firstFailure = time.Now()
	}
	refusal, refused := errors.AsType[*Error](failure)
	overloaded := refused && refusal.Status == http.StatusTooManyRequests
	if p.pause = min(max(2*p.pause, firstPause), maxPause); overloaded {
		p.pause = max(p.pause, min(refusal.retryAfter, maxPause)) // Those refused together must not come back together.
	}
	pause, left := rand.N(p.pause), p.limit-time.Since(p.firstFailure)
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
	if overloaded && p.insisting != nil && !p.hasTurn {
		return p.awaitTurn(ctx, failure, left-pause)
	}
	return nil
}

func (p *patience) awaitTurn(ctx context.Context, failure error, timeout time.Duration) error {
	select {
	case p.insisting <- struct{}{}:
		p.hasTurn = true
		return nil
	case <-time.After(timeout):
		return failure
	case <-ctx.Done():
		return fmt.Errorf("%w, after: %w", ctx.Err(), failure)
	}
}

// end gives the request's turn to another.
func (p *patience) end() {
	if p.hasTurn {
		p.hasTurn = false
		<-p.insisting
	}
}
