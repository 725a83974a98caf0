package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	firstPause = 10 * time.Millisecond
	maxPause   = time.Second
)

// do repeats a request until it succeeds, is refused for good, or the client's
// patience ends. The caller closes the response's body.
func (c *Client) do(ctx context.Context, r *request) (*http.Response, error) {
	patience, inDoubt := c.patience(), false
	for {
		gateway, began := c.balancer.Pick(), time.Now()
		attempt := c.attempt(ctx, gateway, r)
		attempt.report(gateway, time.Since(began))
		if attempt.err == nil {
			return attempt.response, nil
		}
		inDoubt = inDoubt || attempt.inDoubt
		err := attempt.err
		if attempt.passing {
			if err = patience.wait(ctx, err); err == nil {
				continue
			}
		}
		if inDoubt && r.header.Get(idempotencyHeader) != "" {
			return nil, unknownOutcome(err)
		}
		return nil, err
	}
}

// headers does a request whose answer is all in its headers.
func (c *Client) headers(ctx context.Context, r *request) (http.Header, error) {
	response, err := c.do(ctx, r)
	if err != nil {
		return nil, err
	}
	// Draining keeps the connection. The request succeeded even if that fails.
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes)
	_ = response.Body.Close()
	return response.Header, nil
}

// confirm does a request whose answer is only its success.
func (c *Client) confirm(ctx context.Context, r *request) error {
	_, err := c.headers(ctx, r)
	return err
}

// decode does a request whose answer is JSON.
func decode[T any](ctx context.Context, c *Client, r *request) (T, error) {
	var value T
	r.wholeAnswer = true
	response, err := c.do(ctx, r)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&value); err != nil {
		return value, fmt.Errorf("read the answer to %s: %w", r.path, err)
	}
	return value, nil
}

// patience spaces out the repeats that follow a run of failures, and ends them.
type patience struct {
	limit        time.Duration
	firstFailure time.Time
	pause        time.Duration
}

func (c *Client) patience() patience { return patience{limit: c.options.RetryFor} }

// wait returns nil once it is time for the next attempt, and otherwise the
// error to give up with.
func (p *patience) wait(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if p.firstFailure.IsZero() {
		p.firstFailure = time.Now()
	}
	p.pause = min(max(2*p.pause, firstPause), maxPause)
	pause := rand.N(p.pause)
	refusal, refused := errors.AsType[*Error](failure)
	if refused {
		pause += refusal.retryAfter
	}
	if time.Since(p.firstFailure)+pause > p.limit {
		if refused {
			return failure
		}
		return fmt.Errorf("cluster %w: %w", ErrUnavailable, failure)
	}
	select {
	case <-time.After(pause):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w, after: %w", ctx.Err(), failure)
	}
}
