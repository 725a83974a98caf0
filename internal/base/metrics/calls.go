package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fernhill.example/quarry/internal/base/rpc"
)

// MeasureCalls returns a node's handlers, measured by route. A call between nodes
// carries a whole batch, so this adds little to one append.
func MeasureCalls(registry prometheus.Registerer, mux rpc.Mux) rpc.Mux {
	with := promauto.With(registry)
	durations := with.NewHistogramVec(latency("quarry_rpc_duration_seconds", "Time to serve a call from another node."), []string{"route"})
	failures := with.NewCounterVec(prometheus.CounterOpts{Name: "quarry_rpc_errors_total", Help: "Calls from other nodes that ended with an error."}, []string{"route"})
	measured := rpc.Mux{}
	for route, serve := range mux {
		duration, failure := durations.WithLabelValues(route), failures.WithLabelValues(route)
		measured[route] = func(ctx context.Context, request []byte) (rpc.Message, error) {
			began := time.Now()
			response, err := serve(ctx, request)
			if duration.Observe(time.Since(began).Seconds()); err != nil {
				failure.Inc()
			}
			return response, err
		}
	}
	return measured
}
