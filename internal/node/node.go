// Package node assembles the four kinds of node from the packages below it. The
// constructors take clock, disk and network as given, so the simulation builds the
// same nodes that Run builds for a real process.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node/policy"
	"fernhill.example/quarry/internal/storage/store"
)

// World is what a node is handed.
type World struct {
	Config  config.Node
	Runtime task.Runtime
	Network rpc.Network
	Logger  *slog.Logger
	// RosterCacheDir is a directory that outlives the node's data. A meta node also keeps the marks of its Raft log there.
	RosterCacheDir disk.Dir
	// DataMount is the mount point of a store's folder, or empty if that is not known.
	DataMount string
	// Memory is what the node divides into shares.
	Memory budget.Memory
	// Speaks is zero for this program's own range.
	Speaks protocol.Range
	// format is what a real node's folders are migrated to.
	format int
}

// Node is an assembled node. Serve its Handlers, and Run it.
type Node struct {
	World
	// Mux has the node's handlers, which do not ask who calls them.
	Mux  rpc.Mux
	Meta *meta.Client

	guard       *policy.Guard
	rosterCache *meta.RosterCache
	incarnation uint64
	emptied     func() bool
	// emptiedFolder is as in roster.Node.
	emptiedFolder atomic.Uint64
	// adopted is the cluster's version, once the node's disks keep out all programs that do not speak it.
	adopted atomic.Uint32
	// markFolders does that for a real node's data.
	markFolders func(version uint32) error
	// jobs run for the node's life. One that returns an error ends the node.
	jobs []func(context.Context) error
	// hotImageBytes is set on a meta node.
	hotImageBytes func() int64
	// disk, slabLimit, slow and reporters add what a role has to say about itself.
	disk      func() roster.Disk
	slabLimit func() int64
	slow      func() bool
	reporters []func(*inspect.Report)
	// timeline is set on a meta node, which gives the stores its shards' orders.
	timeline func(shard uint32) uint64
	// collectors are a role's metrics, which only a real process registers.
	collectors []prometheus.Collector
	// gone returns the last few slabs that a gateway or a repacker wanted, and found deleted.
	gone func() []uint64
	// limits visit, by name, the limits that a real process shows.
	limits []func(visit func(name string, limit *flow.Limit))
}

func newNode(w World) *Node {
	w.Speaks = cmp.Or(w.Speaks, protocol.Spoken())
	n := &Node{World: w, Mux: rpc.Mux{}, guard: policy.NewGuard(w.Runtime, w.Config, w.Logger), incarnation: w.Runtime.Random() | 1}
	n.Meta = meta.NewClient(w.Runtime, n.guard.Watch(w.Network), w.Config.Cluster)
	n.Network = n.Meta.RedirectedNetwork()
	n.guard.Members, n.guard.Speaks = n.Meta, w.Speaks
	n.markFolders = func(uint32) error { return nil }
	n.disk = func() roster.Disk { return roster.Disk_DISK_FINE }
	n.slabLimit = func() int64 { return 0 }
	n.slow = func() bool { return false }
	n.join()
	inspect.ServeReports(n.Mux, n.report)
	n.always(func(ctx context.Context) { n.Meta.Heartbeat(ctx, n.describe) })
	return n
}

// Handlers are the node's handlers as its peers get to see them: behind the policy.
func (n *Node) Handlers() rpc.Mux { return n.guard.Protect(n.Mux) }

func (n *Node) always(job func(context.Context)) {
	n.jobs = append(n.jobs, func(ctx context.Context) error { job(ctx); return nil })
}

// Run works until ctx ends or the node cannot go on.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(n.jobs))
	task.Each(n.Runtime, len(n.jobs), len(n.jobs), func(i int) {
		if errs[i] = n.jobs[i](ctx); errs[i] != nil {
			cancel()
		}
	})
	return errors.Join(errs...)
}

func (n *Node) describe() *roster.Node {
	c := n.Config
	return &roster.Node{
		Id: c.ID, Name: c.Name, Serial: c.Serial, RevivedAt: c.RevivedAt, Role: string(c.Role), Rack: c.Rack, Address: c.Address,
		HttpListen: c.HTTPListen, Incarnation: n.incarnation, Disk: n.disk(), Slow: n.slow(), Emptied: n.emptied != nil && n.emptied(),
		EmptiedFolder: n.emptiedFolder.Load(), HardDisk: c.Class == config.HDD, Zone: c.Zone,
		SlabLimitBytes: n.slabLimit(), NewestVersion: n.Speaks.Newest,
	}
}

func (n *Node) report() *inspect.Report {
	report := &inspect.Report{Incarnation: n.incarnation, Mismatches: n.guard.Mismatches(), OverloadedShards: n.Meta.Overloaded()}
	report.Release, report.OldestVersion, report.NewestVersion, report.AdoptedVersion = protocol.Release(), n.Speaks.Oldest, n.Speaks.Newest, n.adopted.Load()
	for _, add := range n.reporters {
		add(report)
	}
	return report
}

func (n *Node) stores() store.Client { return store.Client{Network: n.Network, Timeline: n.timeline} }

func (n *Node) checker() inventory.Checker {
	return inventory.Checker{Runtime: n.Runtime, Meta: n.Meta, Stores: n.stores()}
}
