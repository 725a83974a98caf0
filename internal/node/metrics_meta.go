package node

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// metaMetrics reads a meta node's state when it is scraped. What is true of a whole
// shard is told by its leader alone, so that sums count it once.
type metaMetrics struct {
	*Node
	server   *meta.Server
	repairer *repair.Repairer
}

func (m metaMetrics) all() []prometheus.Collector {
	return []prometheus.Collector{m.replicas(), m.shards(), m.refusals(), m.repairs(), m.nodes(), m.zones(), m.backups(), m.buckets(), m.quotas()}
}

func (m metaMetrics) replicas() prometheus.Collector {
	type replica = raftgroup.GroupStatus
	return metrics.Table[replica]{
		Labels: []string{"group"},
		Rows: func(yield func(replica, ...string)) {
			for _, r := range m.server.Groups() {
				yield(r, fmt.Sprint(r.Group))
			}
		},
		Columns: []metrics.Column[replica]{
			metrics.Flag("quarry_raft_leader", "Whether this replica leads its group. Group 0 is the root; the others are shards.",
				func(r replica) bool { return r.Leader == m.Config.ID }),
			metrics.Flag("quarry_raft_waiting", "Whether this replica finds that its group can neither elect nor commit.",
				func(r replica) bool { return r.Waiting != "" }),
			metrics.Number("quarry_raft_terms_total", "The replica's term, which rises with each election. It starts over when the term leaps.",
				func(r replica) uint64 { return r.Term % raftgroup.TermLeap }),
			metrics.Number("quarry_raft_committed_entries_total", "The replica's commit index.", func(r replica) uint64 { return r.Committed }),
			metrics.Number("quarry_raft_unapplied_entries", "Entries committed, and not yet applied here.",
				func(r replica) uint64 { return r.Committed - min(r.Applied, r.Committed) }),
			metrics.Number("quarry_raft_lagging_replicas", "On a leader, the members that are silent, behind or unconfirmed.", func(r replica) int {
				if r.Leader != m.Config.ID {
					return 0
				}
				return len(r.Voters) + len(r.Learners) - len(r.CaughtUp)
			}),
		},
	}
}

type ledShard struct {
	*catalog.Summary
	repair.Health
	overdue time.Duration
}

func (m metaMetrics) ledShards(yield func(ledShard, ...string)) {
	for shard := uint32(1); int(shard) <= m.Meta.Shards(); shard++ {
		if answer, leading := m.server.Peek(shard, catalog.SummaryQuery()); leading {
			yield(ledShard{answer.Summary, m.repairer.Health(shard), answer.Lateness()}, fmt.Sprint(shard))
		}
	}
}

func (m metaMetrics) shards() prometheus.Collector {
	return metrics.Table[ledShard]{Labels: []string{"shard"}, Rows: m.ledShards, Columns: []metrics.Column[ledShard]{
		metrics.Number("quarry_shard_files", "Files in the shard.", ledShard.GetFiles),
		metrics.Number("quarry_shard_logical_bytes", "The sum of their sizes.", ledShard.SumOfSizes),
		metrics.Number("quarry_shard_trash_files", "Those of the files that are in a trash.", ledShard.GetTrashFiles),
		metrics.Number("quarry_shard_trash_bytes", "What purging them would free on the stores, with copies and parity.", ledShard.GetTrashBytes),
		metrics.Number("quarry_shard_written_bytes_total", "Bytes that users have written.", ledShard.GetWrittenBytes),
		metrics.Number("quarry_shard_garbage_bytes", "Bytes that no file needs, in slabs that the shard still holds. Copies are not counted.", ledShard.GetGarbageBytes),
		metrics.Number("quarry_shard_compression_saved_bytes", "What compression saves on one copy of the files.", ledShard.GetSavedBytes),
		metrics.Number("quarry_shard_striped_bytes", "Live bytes in erasure-coded slabs, without their parity.", ledShard.GetStripedBytes),
		metrics.Number("quarry_shard_unstriped_files", "Cold files that wait in copies for more stores.", ledShard.GetUnstripedFiles),
		metrics.Flag("quarry_repack_paused", "Whether background repacking is paused.", ledShard.GetRepackPaused),
		metrics.Number("quarry_repack_backlog_files", "Files that await a repack.", ledShard.GetBacklogFiles),
		metrics.Number("quarry_repack_overdue_seconds", "How long the first of them, or its next staged byte, has been due.", func(s ledShard) float64 { return s.overdue.Seconds() }),
		metrics.Number("quarry_repack_swaps_total", "Swaps committed.", ledShard.GetSwaps),
		metrics.Number("quarry_repack_written_bytes_total", "Bytes that those swaps rewrote.", ledShard.GetRepackedBytes),
		metrics.Number("quarry_repair_endangered_slabs", "Slabs that lack a good copy, as of the last survey.", func(s ledShard) int64 { return s.UnderReplicated }),
		metrics.Number("quarry_repair_unreadable_slabs", "Slabs that cannot be read, as of the last survey.", func(s ledShard) int64 { return s.Unreadable }),
		metrics.Number("quarry_repair_rack_bound_slabs", "Slabs that would be lost with one rack, though there are three or more.", func(s ledShard) int64 { return s.RackBound }),
		metrics.Number("quarry_repair_zone_bound_slabs", "Slabs that would be lost with one zone, though there are three or more.", func(s ledShard) int64 { return s.ZoneBound }),
		metrics.Flag("quarry_repair_zones_unchecked", "Whether the shard has yet to compare all its slabs with the zones.", func(s ledShard) bool { return s.ZonesUnchecked }),
	}}
}

func (m metaMetrics) refusals() prometheus.Collector {
	return counts("quarry_repack_refusals_total", "Swaps refused, by the input of the digest that had changed.", []string{"shard", "cause"},
		func(yield func(int64, ...string)) {
			m.ledShards(func(s ledShard, shard ...string) {
				refusals := make([]int64, entry.InputExtents+1)
				copy(refusals, s.Refusals)
				for input, count := range refusals {
					yield(count, shard[0], entry.Input(input).String())
				}
			})
		})
}

func (m metaMetrics) repairs() prometheus.Collector {
	return counts("quarry_repair_mended_slabs_total", "Slabs whose bad copies this node has had replaced.", nil,
		func(yield func(int64, ...string)) { yield(m.repairer.Repaired()) })
}

func (m metaMetrics) nodes() prometheus.Collector {
	return counts("quarry_cluster_nodes", "Nodes in the roster, as the root group's leader sees them.", []string{"role", "state"},
		func(yield func(int64, ...string)) {
			if _, leading := m.server.Leading(roster.RootGroup); !leading {
				return
			}
			up, down := map[string]int64{}, map[string]int64{}
			for _, node := range m.Meta.Roster().Nodes {
				if node.Down {
					down[node.Role]++
				} else {
					up[node.Role]++
				}
			}
			for _, role := range []config.Role{config.Meta, config.Store, config.Gateway, config.Repacker} {
				yield(up[string(role)], string(role), "up")
				yield(down[string(role)], string(role), "down")
			}
		})
}
