//go:build tools

package shippers_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// balancer gives one shipper's requests to the gateways in turn, dead or alive, and repeats none itself.
type balancer struct {
	url                             string
	successes, failures, rejections atomic.Int64
	// losesAnswer has the next success go unheard, as when a gateway dies just after its commit.
	losesAnswer atomic.Bool
	// breaks is how many requests are still to be cut off before they reach a gateway.
	breaks atomic.Int64
	ledger
}

// answeredKey finds the function in a request's context that tells the ledger of its status.
type answeredKey struct{}

func newBalancer(t *testing.T, gateways []string) *balancer {
	b := &balancer{}
	var turn atomic.Int64
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			gateway, _ := url.Parse(gateways[int(turn.Load())%len(gateways)]) // The cluster has written it.
			r.SetURL(gateway)
			body, _ := io.ReadAll(r.In.Body) // One that is cut short fails by its stated length.
			if r.In.Header.Get("Authorization") != "" && len(body) > 0 && b.breaks.Add(-1) >= 0 {
				panic(http.ErrAbortHandler)
			}
			r.Out = r.Out.WithContext(context.WithValue(r.Out.Context(), answeredKey{}, b.note(body)))
			if r.Out.Body != nil {
				r.Out.Body = io.NopCloser(bytes.NewReader(body))
			}
		},
		ModifyResponse: func(response *http.Response) error {
			response.Request.Context().Value(answeredKey{}).(func(int))(response.StatusCode)
			if response.Request.Method != http.MethodPost || response.StatusCode == http.StatusUnauthorized {
				return nil
			}
			if response.Header.Get("Quarry-Rejected") != "" {
				b.rejections.Add(1)
			}
			if turn.Add(1); response.StatusCode/100 != 2 {
				b.failures.Add(1)
				return nil
			}
			if b.losesAnswer.CompareAndSwap(true, false) {
				return errLost
			}
			b.successes.Add(1)
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if !errors.Is(err, errLost) {
				turn.Add(1)
			}
			if !strings.HasSuffix(r.URL.Path, "/v1/logs") {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(http.StatusBadGateway) // OpenTelemetry's Go exporter gives up on a connection that breaks.
		},
		ErrorLog: log.New(io.Discard, "", 0),
	})
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

var errLost = errors.New("the answer is lost")
