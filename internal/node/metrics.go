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
	"fernhill.example/quarry/internal/inspect"
)

// withMetrics serves /metrics and /healthz in front of a door. With QUARRY_PPROF
// set it serves Go's profiles too, to anyone who can reach the port.
func (n *Node) withMetrics(door http.Handler, registry *prometheus.Registry) http.Handler {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func(*inspect.Report) int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "quarry", Name: name, Help: help},
			func() float64 { return float64(value(n.report())) }))
	}
	overLed := func(value func(*inspect.GroupReport) int64) func(*inspect.Report) int64 {
		return func(report *inspect.Report) (sum int64) {
			for _, group := range report.Groups {
				if group.Leads {
					sum += value(group)
				}
			}
			return sum
		}
	}
	switch n.Config.Role {
	case config.Store:
		gauge("store_used_bytes", "Bytes in this store's slabs.", (*inspect.Report).GetStoredBytes)
		gauge("store_free_bytes", "Free bytes on this store's disk.", (*inspect.Report).GetFreeBytes)
	case config.Meta:
		gauge("meta_led_groups", "Raft groups that this node leads.", overLed(func(*inspect.GroupReport) int64 { return 1 }))
		gauge("meta_endangered_slabs", "Slabs of those groups that lack a good copy.", overLed((*inspect.GroupReport).GetEndangeredSlabs))
	}

	own := http.NewServeMux()
	own.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	own.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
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
