package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/client"
)

// hiccupingNetwork takes three seconds over each request. A gateway misses the probes that come in the second of them.
type hiccupingNetwork struct{ began sync.Map }

func (n *hiccupingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	var takes time.Duration
	if request.URL.Path != "/readyz" {
		n.began.Clear()
		n.began.Store(request.URL.Host, time.Now())
		takes = 3 * time.Second
	} else if began, busy := n.began.Load(request.URL.Host); busy && time.Since(began.(time.Time)).Truncate(time.Second) == time.Second {
		takes = time.Hour
	}
	select {
	case <-time.After(takes):
		answer := httptest.NewRecorder()
		_, _ = answer.WriteString(`{"results": [{"status": 200}]}`)
		return answer.Result(), nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestASlowRequestStopsHoppingBetweenStarvedGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := must(client.New(client.Cluster{Gateways: []string{"http://one", "http://two"}}, client.Options{Transport: &hiccupingNetwork{}}))
		if err := c.CheckBucket(t.Context(), "logs"); err != nil {
			t.Errorf("a request of its own: %v", err)
		}
		if _, err := c.Batcher().Append(t.Context(), c.File("logs", "a"), []byte("x")); err != nil {
			t.Errorf("a batch: %v", err)
		}
	})
}
