package node

import (
	"context"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
)

// httpConnections is how many connections a node keeps open on its HTTP ports. It leaves
// file descriptors for the node's own files and its peers.
func httpConnections(role config.Role, memory budget.Memory) int {
	const (
		gatewayConnections = 16 << 10
		// The other roles serve only metrics.
		otherConnections = 256
		ownDescriptors   = files.MaxScratchFiles + 2048
	)
	most := uint64(otherConnections)
	if role == config.Gateway {
		most = uint64(memory.Scale(budget.Connections, gatewayConnections))
	}
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		most = min(most, descriptors.Cur-min(ownDescriptors, descriptors.Cur/2))
	}
	return int(most)
}

// eachLimit visits a node's limits. Several may have one name.
func (n *Node) eachLimit(visit func(name string, limit *flow.Limit)) {
	for _, each := range n.limits {
		each(visit)
	}
}

// watchLimits shows how full a node's limits are. The log names a key whose requests
// are turned away, so that the operator knows which to revoke.
func (n *Node) watchLimits(registry prometheus.Registerer) {
	const pause = 10 * time.Second
	registry.MustRegister(metrics.Table[flow.Usage]{
		Labels: []string{"limit"},
		Rows: func(yield func(flow.Usage, ...string)) {
			fullest := map[string]flow.Usage{}
			n.eachLimit(func(name string, limit *flow.Limit) {
				usage, others := limit.Usage(), fullest[name]
				fullest[name] = flow.Usage{Capacity: usage.Capacity, Held: max(usage.Held, others.Held), Refusals: usage.Refusals + others.Refusals}
			})
			for name, usage := range fullest {
				yield(usage, name)
			}
		},
		Columns: []metrics.Column[flow.Usage]{
			metrics.Number("quarry_gateway_limit_used_ratio", "How much of a limit is held. One key alone gets 0.7.",
				func(u flow.Usage) float64 { return float64(u.Held) / float64(u.Capacity) }),
			metrics.Number("quarry_gateway_limit_refusals_total", "Requests that a limit turned away.",
				func(u flow.Usage) int64 { return u.Refusals }),
		},
	})
	logged := map[*flow.Limit]int64{}
	n.always(func(ctx context.Context) {
		task.Every(ctx, n.Runtime, pause, func() {
			n.eachLimit(func(name string, limit *flow.Limit) {
				if usage := limit.Usage(); usage.Refusals > logged[limit] {
					n.Logger.Warn("a limit turned requests away", "limit", name, "requests", usage.Refusals-logged[limit], "last_key", usage.LastRefused)
					logged[limit] = usage.Refusals
				}
			})
		})
	})
}
