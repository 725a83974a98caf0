package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/storage/chunks"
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

func hedgingMetrics(data *chunks.Client) prometheus.Collector {
	return metrics.Table[chunks.Hedging]{
		Rows: func(yield func(chunks.Hedging, ...string)) { yield(data.Hedging()) },
		Columns: []metrics.Column[chunks.Hedging]{
			metrics.Number("quarry_staging_writes_total", "Batches sent to an open staging slab on SSDs.", func(h chunks.Hedging) int64 { return h.Writes }),
			metrics.Number("quarry_staging_late_total", "Those in which one store was much later than another.", func(h chunks.Hedging) int64 { return h.Late }),
			metrics.Number("quarry_staging_hedges_total", "Those that therefore went to the standby slab too.", func(h chunks.Hedging) int64 { return h.Hedged }),
			metrics.Number("quarry_staging_hedges_won_total", "Those that the standby slab had first.", func(h chunks.Hedging) int64 { return h.Won }),
			metrics.Number("quarry_staging_laggards_total", "Times that a store was shunned for being late often.", func(h chunks.Hedging) int64 { return h.Shunned }),
		},
	}
}
