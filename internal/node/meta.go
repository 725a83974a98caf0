package node

import (
	"context"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/offheap"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/maintenance/reclaim"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/maintenance/upgrade"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// MetaDisk is a meta node's storage.
type MetaDisk struct {
	Log   disk.Dir
	Store kv.Store
	// SideDir has the files that Store names.
	SideDir disk.Dir
	// Founding is set at the cluster's first start only.
	Founding bool
	// SegmentBytes and RetainBytes size the Raft log; zero is the default.
	SegmentBytes, RetainBytes int64
	// RetainForAbsent is the Raft host's.
	RetainForAbsent int64
	// Limits bound the work of a shard's log entry; zero is the default.
	Limits catalog.Limits
	// Hot says how many files the node keeps hot; zero is the default.
	Hot hot.Limits
	// ReceiptTables may be nil.
	ReceiptTables *offheap.Pool
}

// NewMeta assembles a meta node, which also reclaims and repairs for the shards that it leads.
func NewMeta(w World, d MetaDisk) (*Node, error) {
	n := newNode(w)
	server, err := meta.Open(meta.Config{
		Node: w.Config, Speaks: n.Speaks, Incarnation: n.incarnation, Founding: d.Founding, Runtime: w.Runtime, Network: n.Network, Log: d.Log, Store: d.Store, SideDir: d.SideDir, Identity: w.RosterCacheDir,
		Client: n.Meta, Witnesses: n.stores(), Logger: w.Logger, SegmentBytes: d.SegmentBytes, RetainBytes: d.RetainBytes, Limits: d.Limits, Hot: d.Hot,
		RetainForAbsent: d.RetainForAbsent, Memory: w.Memory, ReceiptTables: d.ReceiptTables,
	})
	if err != nil {
		return nil, err
	}
	server.Register(n.Mux)
	n.slow, n.timeline, n.rosterCache.Lender = server.Slow, server.Timeline, server
	n.hotImageBytes = server.HotImageBytes
	repairer := repair.New(n.checker(), server, w.Logger)
	n.jobs = append(n.jobs, server.Run)
	n.always(repairer.Run)
	if w.Config.RevivedAt != 0 {
		n.always(func(ctx context.Context) { n.Meta.AnnounceRevival(ctx, w.Config) })
	}
	n.always(members.Balancer{Operator: n.Operator(), Logger: w.Logger, Leading: server.Leading}.Run)
	n.always(func(ctx context.Context) { upgrade.KeepShardsAtVersion(ctx, w.Runtime, n.Meta, server) })
	n.collectors = metaMetrics{n, server, repairer}.all()
	n.tellSyncTime(server.LogTime)
	n.always(reclaim.Reclaimer{Runtime: w.Runtime, Meta: n.Meta, Stores: n.stores(), Logger: w.Logger, Local: server}.Run)
	n.always(reclaim.Confirmer{Checker: n.checker(), Local: server}.Run)
	n.reporters = append(n.reporters, func(report *inspect.Report) {
		for _, g := range server.Groups() {
			health := repairer.Health(g.Group)
			report.Groups = append(report.Groups, &inspect.GroupReport{
				Group: g.Group, Term: g.Term, Waiting: g.Waiting, TimeUnknown: g.TimeUnknown, Leads: g.Leader == w.Config.ID, Voters: g.Voters, CaughtUp: g.CaughtUp,
				ScannedEpoch: health.Epoch, UnderReplicatedSlabs: health.UnderReplicated, UnreadableSlabs: health.Unreadable, RackBoundSlabs: health.RackBound,
				Follows: g.Leader != 0 && g.Leader != w.Config.ID, HeldByClocks: g.HeldByClocks, NoQuorum: g.NoQuorum, Stalled: g.Stalled, Outrun: g.Outrun, BacklogSeconds: g.Backlog.Seconds(),
				Objection: g.Objection.Kind, ObjectingStore: g.Objection.Witness, Founded: g.Founded, Unconfirmed: g.RecoveryState != raftgroup.Confirmed,
				Remainders: remainders(health), RebalancedRound: health.RebalancedRound, Estranged: g.Estranged, Panel: g.Panel,
				ZoneBoundSlabs: health.ZoneBound, ZonesUnchecked: health.ZonesUnchecked, TooWideSlabs: health.TooWide, UnfitSlabs: health.Unfit,
				LastTerm: g.End.GetTerm(), LastIndex: g.End.GetIndex(),
			})
		}
	})
	return n, nil
}

func remainders(health repair.Health) (all []*inspect.Remainder) {
	for _, r := range health.Remainders {
		all = append(all, &inspect.Remainder{Store: r.Store, DrainedAt: r.DrainedAt, Copies: r.Copies, Kept: r.Kept})
	}
	return all
}
