package node

import (
	"bytes"
	"io"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/gateway/console"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

// withPages serves /metrics and /healthz, and on a gateway the console, in front of an
// API handler. With QUARRY_PPROF set it serves Go's profiles too, to anyone who can reach the port.
func (n *Node) withPages(api http.Handler, registry *prometheus.Registry) http.Handler {
	own := http.NewServeMux()
	own.Handle("/metrics", n.oneAtATime(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	own.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	if n.Config.Role == config.Gateway {
		console.Register(own)
	}
	// The profiles show where a running node spends its CPU and memory. They are off because they need no key. Set
	// this while you look into a node whose port only you can reach. Neither gain nor cost was measured, and no
	// journal entry or document treats it.
	if os.Getenv("QUARRY_PPROF") != "" {
		own.HandleFunc("/debug/pprof/", pprof.Index)
		own.HandleFunc("/debug/pprof/profile", pprof.Profile)
		own.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			api.ServeHTTP(w, r) // Not through a ServeMux, which would tidy the keys.
		} else {
			own.ServeHTTP(w, r)
		}
	})
}

// oneAtATime serves a page that is costly to make and needs no key. Clients take turns by
// their addresses, and a page is sent only after its turn, so that no slow one holds up the others.
func (n *Node) oneAtATime(page http.Handler) http.Handler {
	turns := flow.NewLimit(n.Runtime, flow.Config{Capacity: 1, Queue: 256, Wait: 5 * time.Second})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		httpserver.SetApart(r, "metrics")
		made := &heldBack{ResponseWriter: w}
		turn, err := turns.Acquire(httpserver.Connection(r), flow.AddressKey(r.RemoteAddr), 1)
		if err != nil {
			http.Error(w, "too many requests for this page", http.StatusTooManyRequests)
			return
		}
		func() {
			defer turn.Release()
			page.ServeHTTP(made, r)
		}()
		_ = httpserver.Reserve(r, int64(made.body.Cap())) // Only a request with a key can be refused.
		_, _ = made.body.WriteTo(w)
	})
}

// heldBack keeps the body of an answer instead of sending it.
type heldBack struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (h *heldBack) Write(data []byte) (int, error) { return h.body.Write(data) }
