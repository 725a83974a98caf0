// Package node assembles the four kinds of node from the packages below it. The
// constructors take clock, disk and network as given, so the simulation builds the
// same nodes that Run builds for a real process.
package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/census"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/kv"
	"fernhill.example/quarry/internal/lease"
	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/reclaim"
	"fernhill.example/quarry/internal/repack"
	"fernhill.example/quarry/internal/repair"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

// World is what a node is handed.
type World struct {
	Config  config.Node
	Runtime task.Runtime
	Network rpc.Network
	Logger  *slog.Logger
	// Memory is a directory that outlives the node's data.
	Memory disk.Dir
}

// Node is an assembled node. Serve its Mux, and Run it.
type Node struct {
	World
	Mux  rpc.Mux
	Meta *meta.Client

	boot uint64
	// jobs run for the node's life. One that returns an error ends the node.
	jobs []func(context.Context) error
	// disk, sluggish and reporters add what a role has to say about itself.
	disk      func() roster.Disk
	sluggish  func() bool
	reporters []func(*inspect.Report)
	// collectors are a role's metrics, which only a real process registers.
	collectors []prometheus.Collector
}

func newNode(w World) *Node {
	n := &Node{World: w, Mux: rpc.Mux{}, Meta: meta.NewClient(w.Runtime, w.Network, w.Config.Cluster), boot: w.Runtime.Random() | 1}
	n.disk = func() roster.Disk { return roster.Disk_DISK_FINE }
	n.join()
	n.sluggish = func() bool { return false }
	inspect.ServeReports(n.Mux, n.report)
	n.always(func(ctx context.Context) { n.Meta.Heartbeat(ctx, n.describe) })
	return n
}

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
	return &roster.Node{Id: c.ID, Name: c.Name, Role: string(c.Role), Rack: c.Rack, Address: c.Address, Boot: n.boot, Disk: n.disk(), Sluggish: n.sluggish()}
}

func (n *Node) report() *inspect.Report {
	report := &inspect.Report{Boot: n.boot}
	for _, add := range n.reporters {
		add(report)
	}
	return report
}

func (n *Node) stores() store.Client { return store.Client{Network: n.Network} }

func (n *Node) census() census.Taker {
	return census.Taker{Runtime: n.Runtime, Meta: n.Meta, Stores: n.stores()}
}

// MetaDisk is a meta node's storage.
type MetaDisk struct {
	Log   disk.Dir
	Store kv.Store
	// Founding is set at the cluster's first start only.
	Founding bool
	// SegmentBytes and RetainBytes size the Raft log; zero is the default.
	SegmentBytes, RetainBytes int64
}

// NewMeta assembles a meta node, which also reclaims and repairs for the shards that it leads.
func NewMeta(w World, d MetaDisk) (*Node, error) {
	n := newNode(w)
	server, err := meta.Open(meta.Config{
		Node: w.Config, Founding: d.Founding, Runtime: w.Runtime, Network: w.Network, Log: d.Log, Store: d.Store,
		Client: n.Meta, Logger: w.Logger, SegmentBytes: d.SegmentBytes, RetainBytes: d.RetainBytes,
	})
	if err != nil {
		return nil, err
	}
	server.Register(n.Mux)
	n.sluggish = server.Sluggish
	repairer := repair.New(n.census(), server.Leading, w.Logger)
	n.jobs = append(n.jobs, server.Run)
	n.always(repairer.Run)
	n.always(members.Steward{Operator: n.Operator(), Logger: w.Logger, Leading: server.Leading}.Run)
	n.collectors = metaMetrics{n, server, repairer}.all()
	n.always(reclaim.Reclaimer{Runtime: w.Runtime, Meta: n.Meta, Stores: n.stores(), Logger: w.Logger, Leading: server.Leading}.Run)
	n.reporters = append(n.reporters, func(report *inspect.Report) {
		for _, g := range server.Groups() {
			health := repairer.Health(g.Group)
			report.Groups = append(report.Groups, &inspect.GroupReport{
				Group: g.Group, Term: g.Term, Waiting: g.Waiting, Leads: g.Leader == w.Config.ID, Voters: g.Voters, CaughtUp: g.CaughtUp,
				SurveyedEpoch: health.Epoch, EndangeredSlabs: health.Endangered, UnreadableSlabs: health.Unreadable,
				Remainders: remainders(health), RebalancedRound: health.RebalancedRound,
			})
		}
	})
	return n, nil
}

// NewStore assembles a store.
func NewStore(w World, slabs disk.Dir) (*Node, error) {
	n := newNode(w)
	server, err := store.Open(w.Runtime, slabs, w.Network, w.Logger)
	if err != nil {
		return nil, err
	}
	server.Register(n.Mux)
	n.always(reclaim.StoreSweeper{Runtime: w.Runtime, Meta: n.Meta, Stores: n.stores(), Logger: w.Logger, Address: w.Config.Address}.Run)
	n.collectors = append(n.collectors, storeMetrics(server))
	n.disk = func() roster.Disk {
		switch usage := server.Usage(); {
		case usage.Failed:
			return roster.Disk_DISK_FAILED
		case usage.Full:
			return roster.Disk_DISK_FULL
		default:
			return roster.Disk_DISK_FINE
		}
	}
	n.reporters = append(n.reporters, func(report *inspect.Report) {
		usage := server.Usage()
		report.StoredBytes, report.FreeBytes = usage.StoredBytes, usage.FreeBytes
	})
	return n, nil
}

// newWriter assembles a node that writes and reads chunks under leases.
func newWriter(w World) (*Node, *lease.Session, *chunks.Client) {
	n := newNode(w)
	session := lease.NewSession(w.Runtime, n.Meta)
	n.always(session.Run)
	return n, session, chunks.NewClient(w.Runtime, n.Meta, session, n.stores(), w.Logger)
}

// NewRepacker assembles a repacker.
func NewRepacker(w World) *Node {
	n, session, data := newWriter(w)
	repacker := repack.New(w.Runtime, n.Meta, session, data, w.Logger)
	n.always(func(ctx context.Context) { repacker.Run(ctx, w.Config.Name) })
	return n
}

// Gateway is a node, with what its doors lead to.
type Gateway struct {
	*Node
	Keys      *keyring.Ring
	Files     *files.Service
	Repacker  *repack.Repacker
	Inspector inspect.Inspector
}

// NewGateway assembles a gateway, which keeps only temporary files in scratch.
func NewGateway(w World, scratch disk.Dir) (*Gateway, error) {
	n, session, data := newWriter(w)
	service, err := files.NewService(w.Runtime, n.Meta, session, data, scratch)
	keys := keyring.New(w.Runtime, n.Meta, w.Config.Token, w.Config.AdminToken)
	return &Gateway{n, keys, service, repack.New(w.Runtime, n.Meta, session, data, w.Logger), inspect.Inspector{Taker: n.census()}}, err
}
