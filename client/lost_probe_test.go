package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/client"
)

// probeCuttingNetwork takes ten seconds over each request, and cuts every other probe's connection.
type probeCuttingNetwork struct{ requests, probes atomic.Int64 }

func (n *probeCuttingNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/readyz" {
		if n.probes.Add(1)%2 == 1 {
			return nil, http.ErrServerClosed
		}
		return httptest.NewRecorder().Result(), nil
	}
	n.requests.Add(1)
	select {
	case <-time.After(10 * time.Second):
		return httptest.NewRecorder().Result(), nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestOneBrokenProbeDoesNotMakeAGatewayFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &probeCuttingNetwork{}
		c := must(client.New(client.Cluster{Gateways: []string{"http://one", "http://two"}}, client.Options{Transport: network}))
		if err := c.CheckBucket(t.Context(), "logs"); err != nil || network.requests.Load() != 1 {
			t.Errorf("%v, after %d attempts", err, network.requests.Load())
		}
		time.Sleep(time.Second) // The last probe ends.
	})
}
