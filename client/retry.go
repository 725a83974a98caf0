package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// do repeats a request until it succeeds, is refused for good, or
// RetryFor runs out. The caller closes the response's body.
func (c *Client) do(ctx context.Context, r *request) (*http.Response, error) {
	backoff := c.newBackoff()
	defer backoff.end()
	own := r.body
	lent, takeBack := own.lend()
	if !r.streamedAnswer {
		r.body = lent
	}
	defer func() {
		takeBack()
		r.body = own
	}()
	for {
		gateway, began, attempt := c.pickAndAttempt(ctx, r)
		attempt.report(gateway, time.Since(began))
		if attempt.err == nil && r.small() && r.doubt.olderThan(keyLifetime, c.now()) {
			_ = attempt.response.Body.Close() // The program stood still, perhaps before this repeat had left.
			return nil, r.doubt.qualify(errKeyTooOld)
		} else if attempt.err == nil {
			return attempt.response, nil
		}
		if r.writes() {
			r.doubt.add(attempt)
		}
		err := attempt.err
		if attempt.transient {
			if err = backoff.wait(ctx, err); err == nil {
				continue
			}
		}
		return nil, r.doubt.qualify(err)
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
