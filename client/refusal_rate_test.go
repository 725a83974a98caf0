package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/client"
)

// refusingNetwork answers all with 429, and notes when it refused a repeat.
type refusingNetwork struct {
	mu      sync.Mutex
	seen    map[string]bool
	repeats []time.Time
}

func (n *refusingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if key := request.Header.Get("Idempotency-Key"); n.seen[key] {
		n.repeats = append(n.repeats, time.Now())
	} else {
		n.seen[key] = true
	}
	answer := httptest.NewRecorder()
	refuse(429, client.ErrOverloaded, "1")(answer, request)
	return answer.Result(), nil
}

func TestRepeatsAddFewRefusalsASecondEvenAsRequestsGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, mostInASecond = 1000, 256
		network := &refusingNetwork{seen: map[string]bool{}}
		c := must(client.New(client.Cluster{Gateways: []string{"http://one"}}, client.Options{Transport: network, RetryFor: 5 * time.Second}))
		var appending sync.WaitGroup
		for range requests {
			appending.Go(func() {
				if _, err := c.File("default", "a").Append(t.Context(), []byte("x")); !errors.Is(err, client.ErrOverloaded) {
					t.Error(err)
				}
			})
		}
		appending.Wait()
		for i, at := range network.repeats[mostInASecond:] {
			if took := at.Sub(network.repeats[i]); took < time.Second {
				t.Fatalf("%d repeats were refused within %v", mostInASecond+1, took)
			}
		}

		time.Sleep(time.Second)
		before := len(network.repeats)
		if _, _ = c.File("default", "a").Append(t.Context(), []byte("x")); len(network.repeats) == before {
			t.Error("no turn was handed on")
		}
	})
}
