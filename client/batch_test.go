package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAppendAllKeepsOrderThroughLostAnswers(t *testing.T) {
	var answers atomic.Int64
	cluster := sharedCluster(t)
	bucket := freshBucket(t, connect(t, cluster, client.Options{}))
	c := connect(t, cluster, client.Options{Transport: faultyNetwork{func(*http.Response) error {
		if answers.Add(1)%2 == 1 {
			return errCut
		}
		return nil
	}}})
	file := c.File(bucket, "a b/%2F?\n")
	appends := []client.Append{{File: file, Data: []byte("x"), Options: []client.WriteOption{client.IfSize(-1)}}}
	var want strings.Builder
	for i := range 1500 {
		text := fmt.Sprintln(i)
		switch {
		case i == 1100:
			text = ""
		case i > 1100 && i <= 1110: // The last is too large for a batch, and the others for one.
			text = strings.Repeat(text[3:4], 1<<20+i/1110)
		}
		appends = append(appends, client.Append{File: file, Data: []byte(text)})
		want.WriteString(text)
	}
	results, end := c.AppendAll(t.Context(), appends), int64(0)
	if !errors.Is(results[0].Err, client.ErrBadRequest) {
		t.Errorf("a bad condition: %v", results[0].Err)
	}
	for i, result := range results[1:] {
		if result.Err != nil || result.Offset != end || result.FileID == "" || result.Modified.IsZero() {
			t.Fatalf("append %d: %+v, want it at %d", i, result, end)
		}
		end = result.Size
	}
	wantContent(t, file, want.String())
}

func TestOnlyUndecidedAppendsAreRepeated(t *testing.T) {
	var bodies []string
	answer := func(results string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			bodies = append(bodies, string(must(io.ReadAll(r.Body))))
			_, _ = fmt.Fprintf(w, `{"results": [%s]}`, results)
		}
	}
	const refused = `{"status": 412, "code": "precondition_failed"}`
	gateway := script(t, answer(`{"status": 200, "offset": 7}, `+refused+`, {"status": 429}, {"status": 503}`), answer(refused+","+refused))
	c := connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{})
	one := client.Append{File: c.File("default", "a"), Data: []byte("x")}
	results := c.AppendAll(t.Context(), []client.Append{one, one, one, one})
	if len(bodies) != 2 || bodies[1] != bodies[0][len(bodies[0])/2:] || results[0].Err != nil || results[0].Offset != 7 {
		t.Fatalf("sent %q, and got %+v", bodies, results)
	}
	for i, result := range results[1:] {
		last, refused := errors.AsType[*client.Error](result.Err)
		if !refused || last.Code != client.ErrPreconditionFailed ||
			!errors.Is(result.Err, client.ErrPreconditionFailed) || errors.Is(result.Err, client.ErrUnknownOutcome) {
			t.Errorf("append %d: %v", i+1, result.Err)
		}
	}
}

func TestBatcherSharesRequestsAndGivesEachItsOwnResult(t *testing.T) {
	const writers = 200
	var requests atomic.Int64
	var started, running sync.WaitGroup
	cluster := sharedCluster(t)
	bucket := freshBucket(t, connect(t, cluster, client.Options{}))
	c := connect(t, cluster, client.Options{Transport: faultyNetwork{func(*http.Response) error {
		requests.Add(1)
		started.Wait()
		return nil
	}}})
	batcher := c.Batcher()
	started.Add(writers)
	for i := 1; i <= writers; i++ {
		running.Go(func() {
			started.Done()
			if appended, err := batcher.Append(t.Context(), c.File(bucket, fmt.Sprint(i)), make([]byte, i)); err != nil || appended.Size != int64(i) {
				t.Errorf("%d bytes: %+v, %v", i, appended, err)
			}
		})
	}
	running.Wait()
	if requests.Load() > writers/2 {
		t.Errorf("%d appends took %d requests", writers, requests.Load())
	}
}

func TestBatchedAppendThatIsAbandonedOnItsWayIsInDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := script(t, func(http.ResponseWriter, *http.Request) {
		cancel()
		<-t.Context().Done()
	})
	c := connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{RetryFor: -time.Second})
	if _, err := c.Batcher().Append(ctx, c.File("default", "a"), []byte("x")); !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrUnknownOutcome) {
		t.Errorf("got %v", err)
	}
}
