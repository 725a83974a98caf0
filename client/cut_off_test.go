package client_test

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/client"
)

// timedNetwork lets a test say how long each answer takes, and its status. The first gateway is the one that gets the first append.
type timedNetwork struct {
	answer func(first bool, path string) (time.Duration, int)

	mu    sync.Mutex
	first string
	keys  []string
}

func (n *timedNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	n.mu.Lock()
	if request.Method == http.MethodPost {
		n.first, n.keys = cmp.Or(n.first, request.URL.Host), append(n.keys, request.Header.Get("Idempotency-Key"))
	}
	takes, status := n.answer(request.URL.Host == n.first, request.URL.Path)
	n.mu.Unlock()
	_, _ = io.Copy(io.Discard, request.Body)
	select {
	case <-time.After(takes):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	answer := httptest.NewRecorder()
	if status == http.StatusOK && request.Method == http.MethodPost {
		accept(answer, request)
	} else {
		answer.WriteHeader(status)
	}
	return answer.Result(), nil
}

func TestAnAppendLeavesOnlyAGatewayThatAloneIsNotReady(t *testing.T) {
	const slow, ms = 3 * time.Second, time.Millisecond
	for name, c := range map[string]struct {
		// These are about the probes of the first gateway, and then of the other.
		takes    [2]time.Duration
		statuses [2]int
		leaves   bool
	}{
		"it is cut off, and finds that out": {[2]time.Duration{2000 * ms, ms}, [2]int{503, 200}, true},
		"it knows that it is cut off":       {[2]time.Duration{ms, ms}, [2]int{503, 200}, true},
		"the request is slow":               {[2]time.Duration{ms, ms}, [2]int{200, 200}, false},
		"the link is slow":                  {[2]time.Duration{700 * ms, 200 * ms}, [2]int{200, 200}, false},
		"the cluster elects a leader":       {[2]time.Duration{2000 * ms, 2000 * ms}, [2]int{200, 200}, false},
		"the cluster is down":               {[2]time.Duration{ms, ms}, [2]int{503, 503}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &timedNetwork{answer: func(first bool, path string) (time.Duration, int) {
				switch {
				case path == "/readyz" && first:
					return c.takes[0], c.statuses[0]
				case path == "/readyz":
					return c.takes[1], c.statuses[1]
				case first:
					return slow, http.StatusOK
				}
				return ms, http.StatusOK
			}}
			began, cluster := time.Now(), must(client.New(client.Cluster{Gateways: []string{"http://one", "http://two"}}, client.Options{Transport: network}))
			_, err := cluster.File("logs", "a").Append(t.Context(), []byte("x"))
			took := time.Since(began)
			time.Sleep(slow) // The last probes end.
			left := len(network.keys) == 2 && network.keys[0] == network.keys[1] && took <= time.Second/2
			if stayed := len(network.keys) == 1; err != nil || c.leaves && !left || !c.leaves && !stayed {
				t.Errorf("%s: %v after %v, with the keys %q", name, err, took, network.keys)
			}
		})
	}
}
