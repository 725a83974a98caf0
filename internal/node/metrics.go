package node

import (
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/console"
	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/metrics"
)

// withMetrics serves /metrics and /healthz, and on a gateway the console, in front of a
// door. With QUARRY_PPROF set it serves Go's profiles too, to anyone who can reach the port.
func (n *Node) withMetrics(door http.Handler, registry *prometheus.Registry) http.Handler {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(n.collectors...)
	registry.MustRegister(counts("quarry_node_info", "Who this node is.", []string{"node", "role", "rack"},
		func(yield func(int64, ...string)) { yield(1, n.Config.Name, string(n.Config.Role), n.Config.Rack) }))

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

// counts is a table of one column.
func counts(name, help string, labels []string, rows func(yield func(int64, ...string))) prometheus.Collector {
	column := metrics.Number(name, help, func(count int64) int64 { return count })
	return metrics.Table[int64]{Labels: labels, Rows: rows, Columns: []metrics.Column[int64]{column}}
}

func reportProcess(report *inspect.Report) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		report.CpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	var size, resident int64
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(statm), &size, &resident) // Zero says that it is unknown.
	}
	report.MemoryBytes = resident * int64(os.Getpagesize())
}
