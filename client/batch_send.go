package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"
)

// sendBatch gives each entry its result. It repeats those that are undecided,
// together and in order, and returns the error that it gave up on them with.
func (c *Client) sendBatch(ctx context.Context, entries []*batchEntry) (gaveUp error) {
	backoff := c.newBackoff()
	defer backoff.end()
	for {
		var undecided []*batchEntry
		var failure error
		for i, attempt := range c.attemptBatch(ctx, entries) {
			e := entries[i]
			if attempt.err == nil && e.doubt.olderThan(keyLifetime, c.now()) {
				attempt.err = errKeyTooOld // The program stood still, perhaps before this repeat had left.
			}
			if e.doubt.add(attempt); attempt.transient {
				undecided, failure = append(undecided, e), attempt.err
			} else if errors.Is(attempt.err, errKeyTooOld) {
				gaveUp = attempt.err
			}
			e.fail(attempt.err)
		}
		if entries = undecided; len(entries) == 0 {
			return gaveUp
		}
		if err := backoff.wait(ctx, failure); err != nil {
			for _, e := range entries {
				e.fail(err)
			}
			return err
		}
	}
}

func (e *batchEntry) fail(err error) { e.Err = e.doubt.qualify(err) }

// batchResult is what a gateway says of one append.
type batchResult struct {
	Status int
	Appended
	Code    Code
	Message string
}

// attemptBatch returns each entry's outcome, and describes those that succeeded.
func (c *Client) attemptBatch(ctx context.Context, entries []*batchEntry) []outcome {
	encoded := make([][]byte, len(entries))
	var oldest doubt
	for i, e := range entries {
		if encoded[i] = e.encoded; oldest.since.IsZero() || !e.doubt.since.IsZero() && e.doubt.since.Before(oldest.since) {
			oldest = e.doubt
		}
	}
	gateway, began := c.balancer.Pick(), time.Now()
	whole := c.attempt(ctx, gateway, &request{
		method: http.MethodPost, path: batchPath, token: c.cluster.Token, header: http.Header{}, body: bytesPayload(slices.Concat(encoded...)),
		doubt: oldest,
	})
	var results []batchResult
	if whole.err == nil {
		if results, whole.err = readResults(whole.response, len(entries)); whole.err != nil {
			whole.transient, whole.inDoubt, whole.signal = true, true, silence
		}
	}
	outcomes := make([]outcome, len(entries))
	for i, e := range entries {
		switch {
		case whole.err != nil:
			outcomes[i] = whole
		case results[i].Status == http.StatusOK:
			e.Appended = results[i].Appended
		default:
			refusal := &Error{Status: results[i].Status, Code: results[i].Code, Message: results[i].Message, retryAfter: time.Second}
			outcomes[i] = outcome{
				err: refusal, transient: refusal.transient(), inDoubt: refusal.Status >= http.StatusInternalServerError, sentAt: whole.sentAt,
			}
		}
	}
	// An append that fails among others that land is a sign of its shard's trouble, not of the gateway's.
	if whole.err == nil && !slices.ContainsFunc(outcomes, func(o outcome) bool { return !o.transient }) {
		whole.signal = refusing
	}
	whole.report(gateway, time.Since(began))
	return outcomes
}

func readResults(response *http.Response, count int) ([]batchResult, error) {
	defer response.Body.Close()
	var answer struct{ Results []batchResult }
	text, err := io.ReadAll(io.LimitReader(response.Body, int64(count)*maxErrorBytes))
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	if err != nil {
		return nil, fmt.Errorf("read the answer to a batch: %w", err)
	}
	if len(answer.Results) != count {
		return nil, fmt.Errorf("a batch of %d appends got %d results", count, len(answer.Results))
	}
	return answer.Results, nil
}
