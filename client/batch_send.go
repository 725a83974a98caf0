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

// A cluster refuses the appends of a batch that takes two minutes to arrive, as it could not tell them from
// repeats. So over a slow link, requests are cut to what takes about slowBatch, but not below leastBatchBytes.
const slowBatch, leastBatchBytes = 30 * time.Second, 32 << 10

// sendBatch gives each entry its result. It repeats those that are undecided,
// together and in order, and returns the error that it gave up on them with.
func (c *Client) sendBatch(ctx context.Context, entries []*batchEntry) (gaveUp error) {
	backoff := c.newBackoff()
	defer backoff.end()
	for {
		var undecided []*batchEntry
		var failure error
		count := max(fitting(entries, int(min(c.batchBytes.Load(), c.batchCeiling.Load()))), 1)
		attempts := c.attemptBatch(ctx, entries[:count])
		if attempts == nil {
			continue
		}
		for i, attempt := range attempts {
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
		if entries = append(undecided, entries[count:]...); len(entries) == 0 {
			return gaveUp
		}
		err := gaveUp
		if failure != nil {
			err = backoff.wait(ctx, failure)
		} else {
			backoff.firstFailure = time.Time{}
		}
		if err != nil {
			for _, e := range entries {
				e.fail(err)
			}
			return err
		}
	}
}

// paceBatches takes in how long a request of so many bytes took.
func (c *Client) paceBatches(bytes int64, took time.Duration) {
	if limit := c.batchBytes.Load(); took > slowBatch {
		c.batchBytes.Store(max(bytes*int64(slowBatch)/int64(took), leastBatchBytes))
	} else if took < slowBatch/2 && limit < maxBatchBytes {
		c.batchBytes.Store(min(max(limit, 2*bytes), maxBatchBytes))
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
// It returns nil if they must go in smaller requests: by default nginx takes only 1 MiB.
func (c *Client) attemptBatch(ctx context.Context, entries []*batchEntry) []outcome {
	encoded := make([][]byte, len(entries))
	var oldest doubt
	for i, e := range entries {
		if encoded[i] = e.encoded; oldest.since.IsZero() || !e.doubt.since.IsZero() && e.doubt.since.Before(oldest.since) {
			oldest = e.doubt
		}
	}
	body, sending := slices.Concat(encoded...), c.now()
	r := &request{
		method: http.MethodPost, path: batchPath, token: c.cluster.Token, header: http.Header{}, body: bytesPayload(body),
		doubt: oldest, stalls: entries[0].stalls, writesTo: entries[0].goesWith,
	}
	gateway, began, whole := c.pickAndAttempt(ctx, r)
	if refusal, refused := errors.AsType[*Error](whole.err); refused && refusal.Status == http.StatusRequestEntityTooLarge && len(entries) > 1 && !whole.inDoubt {
		c.batchCeiling.Store(min(c.batchCeiling.Load(), int64(len(body)/2)))
		whole.report(gateway, time.Since(began))
		return nil
	}
	var results []batchResult
	if whole.err == nil {
		c.paceBatches(int64(len(body)), c.now().Sub(sending))
		if results, whole.err = readResults(whole.response, len(entries)); whole.err != nil {
			whole.transient, whole.inDoubt, whole.signal = true, true, silence
		}
	}
	outcomes := make([]outcome, len(entries))
	for i, e := range entries {
		switch e.stalls = r.stalls; {
		case whole.err != nil:
			outcomes[i] = whole
		case results[i].Status == http.StatusOK:
			e.Appended = results[i].Appended
		default:
			refusal := &Error{Status: results[i].Status, Code: results[i].Code, Message: results[i].Message, retryAfter: time.Second}
			outcomes[i] = outcome{
				err: refusal, transient: refusal.transient(), inDoubt: refusal.leavesDoubt(), sentAt: whole.sentAt,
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
