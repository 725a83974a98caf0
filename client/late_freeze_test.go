package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/client"
)

// freezingNetwork has the first gateway that is asked keep its request, and answer probes only until frozenAt.
type freezingNetwork struct {
	frozenAt time.Time
	first    sync.Once
	host     string
}

func (n *freezingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	n.first.Do(func() { n.host = request.URL.Host })
	if request.URL.Host == n.host && (request.URL.Path != "/readyz" || time.Now().After(n.frozenAt)) {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return httptest.NewRecorder().Result(), nil
}

func TestAGatewayThatFreezesWhileARequestWaitsIsLeftPromptly(t *testing.T) {
	for _, aliveFor := range []time.Duration{0, 600 * time.Millisecond, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network := &freezingNetwork{frozenAt: time.Now().Add(aliveFor)}
			c := must(client.New(client.Cluster{Gateways: []string{"http://one", "http://two"}}, client.Options{Transport: network}))
			if err := c.CheckBucket(t.Context(), "logs"); err != nil {
				t.Fatal(err)
			}
			if after := time.Since(network.frozenAt); after < 0 || after > time.Second/2 {
				t.Errorf("a gateway that was alive for %v was left %v after it froze", aliveFor, after)
			}
		})
	}
}

// hiccupNetwork answers nothing until endsAt, but for the first probe of a gateway that has no request, which repeats an earlier verdict.
type hiccupNetwork struct {
	endsAt   time.Time
	first    sync.Once
	host     string
	repeated atomic.Bool
	requests atomic.Int32
}

func (n *hiccupNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	n.first.Do(func() { n.host = request.URL.Host })
	if request.URL.Path == "/readyz" && request.URL.Host != n.host && !n.repeated.Swap(true) {
		return httptest.NewRecorder().Result(), nil
	}
	if strings.HasSuffix(request.URL.Path, "/logs") {
		n.requests.Add(1)
	}
	select {
	case <-time.After(time.Until(n.endsAt)):
		return httptest.NewRecorder().Result(), nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestNoGatewayIsLeftForAHiccupOfTheWholeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &hiccupNetwork{endsAt: time.Now().Add(800 * time.Millisecond)}
		c := must(client.New(client.Cluster{Gateways: []string{"http://one", "http://two"}}, client.Options{Transport: network}))
		if err := c.CheckBucket(t.Context(), "logs"); err != nil || network.requests.Load() != 1 {
			t.Errorf("the request was sent %d times, and ended with %v", network.requests.Load(), err)
		}
	})
}
