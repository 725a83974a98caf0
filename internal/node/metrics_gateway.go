package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/maintenance/inspect"
)

// measureRequests returns what a gateway's API handlers report to. The appends also go into
// the node's report, so that the status has them without a Prometheus server.
func (g *Gateway) measureRequests(registry prometheus.Registerer) *metrics.Requests {
	requests, began := metrics.NewRequests(registry), g.Runtime.Elapsed()
	g.reporters = append(g.reporters, func(report *inspect.Report) {
		a := &inspect.Appends{Seconds: (g.Runtime.Elapsed() - began).Seconds()}
		a.Count, a.BoundsSeconds, a.Requests = requests.Appends()
		report.Appends = a
	})
	return requests
}
