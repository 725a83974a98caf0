package client_test

import (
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

// refuseAtOnce is a 429 that asks for no pause.
var refuseAtOnce = refuse(429, client.ErrOverloaded, "0")

func TestFewRefusedRequestsAreRepeatedAtATimeAndAllLandAfterTheOverload(t *testing.T) {
	t.Parallel()
	const requests, mostRepeated = 600, 256
	var mu sync.Mutex
	attempts, repeated, over := map[string]int{}, 0, false
	gateway := script(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if over {
			accept(w, r)
			return
		}
		key := r.Header.Get("Idempotency-Key")
		if attempts[key]++; attempts[key] == 2 {
			repeated++
		}
		over = len(attempts) == requests && attempts[key] > 6
		refuseAtOnce(w, r)
	})
	file := gateway.file(t, client.Options{})
	var appending sync.WaitGroup
	for range requests {
		appending.Go(func() {
			if _, err := file.Append(t.Context(), []byte("x")); err != nil {
				t.Error(err)
			}
		})
	}
	if appending.Wait(); repeated > mostRepeated {
		t.Errorf("%d of %d requests were repeated during the overload", repeated, requests)
	}
}

func TestAProducerKeepsItsOrderThroughRefusals(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	var landed, want strings.Builder
	gateway := script(t, func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1)%3 != 0 {
			refuseAtOnce(w, r)
			return
		}
		describe(w, "1", must(io.Copy(&landed, r.Body)))
	})
	producer := gateway.file(t, client.Options{}).Producer(t.Context(), 16)
	for i := range 200 {
		must(producer.Send(fmt.Appendln(nil, i)))
		fmt.Fprintln(&want, i)
	}
	if err := producer.Flush(); err != nil || landed.String() != want.String() {
		t.Errorf("%v, after %q", err, landed.String())
	}
}

func TestAppendAllSendsNothingBehindALongAppendThatStayedRefused(t *testing.T) {
	t.Parallel()
	gateway := script(t, refuse(429, client.ErrOverloaded, "1"))
	c := connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{RetryFor: time.Millisecond})
	file := c.File("default", "a")
	results := c.AppendAll(t.Context(), []client.Append{{File: file, Data: make([]byte, 2<<20)}, {File: file, Data: []byte("x")}})
	if !errors.Is(results[0].Err, client.ErrOverloaded) || results[1].Err == nil || gateway.requests.Load() != 1 {
		t.Errorf("%+v, after %d requests", results, gateway.requests.Load())
	}
}
