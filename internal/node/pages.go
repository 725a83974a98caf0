package node

import (
	"io"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/console"
)

// withPages serves /metrics and /healthz, and on a gateway the console, in front of a
// door. With QUARRY_PPROF set it serves Go's profiles too, to anyone who can reach the port.
func (n *Node) withPages(door http.Handler, registry *prometheus.Registry) http.Handler {
	own := http.NewServeMux()
	own.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	own.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	if n.Config.Role == config.Gateway {
		console.Register(own)
	}
	if os.Getenv("QUARRY_PPROF") != "" {
		own.HandleFunc("/debug/pprof/", pprof.Index)
		own.HandleFunc("/debug/pprof/profile", pprof.Profile)
		own.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			door.ServeHTTP(w, r) // Not through a ServeMux, which would tidy the keys.
		} else {
			own.ServeHTTP(w, r)
		}
	})
}
