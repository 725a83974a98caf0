package node

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
)

// measureProcess registers the role's metrics, and those that only a real process has.
func (n *Node) measureProcess(registry prometheus.Registerer) {
	metrics.MeasureProcess(registry)
	registry.MustRegister(&n.Meta.Phases)
	registry.MustRegister(append(n.collectors, n.versionMetrics())...)
	registry.MustRegister(counts("quarry_node_info", "Who this node is.", []string{"node", "role", "rack", "zone"},
		func(yield func(int64, ...string)) {
			yield(1, n.Config.Name, string(n.Config.Role), n.Config.Rack, n.Meta.Roster().Node(n.Config.Name).GetZone())
		}))
	n.reporters = append(n.reporters, reportProcess)
	if n.gone != nil {
		registry.MustRegister(n.measureLostSlabs())
	}
}

// measureLostSlabs counts in the background, because a scrape needs no token and must not cost the shards anything.
func (n *Node) measureLostSlabs() prometheus.Collector {
	const pause = 15 * time.Second
	var lost atomic.Int64
	inspector := inspect.Inspector{Checker: n.checker(), Unused: &inspect.UnusedSlabs{}}
	n.always(func(ctx context.Context) {
		task.Every(ctx, n.Runtime, pause, func() { lost.Store(int64(inspector.CountLost(ctx, n.gone()))) })
	})
	return counts("quarry_node_lost_slabs", "Slabs that this node has found deleted, though files need them.", nil,
		func(yield func(int64, ...string)) { yield(lost.Load()) })
}

// tellSyncTime has the status and the metrics show how long the node's disk takes to save a write.
func (n *Node) tellSyncTime(usual func() time.Duration) {
	n.reporters = append(n.reporters, func(report *inspect.Report) { report.SyncSeconds = usual().Seconds() })
	role := string(n.Config.Role)
	if n.Config.Class == config.HDD {
		role += "/hdd" // The alert compares disks of one role.
	}
	column := metrics.Number("quarry_disk_usual_sync_seconds", "How long a write to the Raft log, or a store's probe of its disk, has lately taken.", time.Duration.Seconds)
	n.collectors = append(n.collectors, metrics.Table[time.Duration]{
		Labels: []string{"role"}, Columns: []metrics.Column[time.Duration]{column},
		Rows: func(yield func(time.Duration, ...string)) { yield(usual(), role) },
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
