package members

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	planPause = 500 * time.Millisecond
	// graceChecks is how many checks, about a minute's worth, a meta node may be down
	// before its replicas go elsewhere. Counting checks forgives the balancer's own pauses.
	graceChecks = 140

	weighPause = 5 * time.Second
	// unevenLooks in a row begin a rebalancing. A few large writes unbalance a young cluster for a moment.
	unevenLooks = 3
	// mostRetries is how many rounds of one rebalancing may achieve nothing before it ends.
	mostRetries = 2
	// Rounds of rebalancing that achieve nothing come ever more rarely.
	shortestRoundPause = 10 * time.Second
	longestRoundPause  = 10 * time.Minute
)

// Balancer plans, on the meta node that leads the root group, where replicas and
// slabs should be. Its plans are values in the roster, and it carries none out.
type Balancer struct {
	Operator
	Logger  *slog.Logger
	Leading func(group uint32) (term uint64, ok bool)
}

// Run works until ctx ends.
func (b Balancer) Run(ctx context.Context) {
	task.All(b.Runtime, func() { b.planGroups(ctx) }, func() { b.planRounds(ctx) })
}

func (b Balancer) leads() bool {
	_, leading := b.Leading(roster.RootGroup)
	return leading
}

func (b Balancer) planGroups(ctx context.Context) {
	var downFor map[uint64]int
	var fine *roster.Roster // It needs no moves, and has no node whose grace could end.
	task.Every(ctx, b.Runtime, planPause, func() {
		if !b.leads() {
			downFor = nil
			return
		}
		current, before := b.Meta.Roster(), downFor
		if current == fine {
			return
		}
		downFor = map[uint64]int{}
		for _, n := range current.Nodes {
			if n.Down {
				downFor[n.Id] = before[n.Id] + 1
			}
		}
		if cells := placement.PlanCells(current); cells != nil {
			if _, err := b.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_PlanCells{PlanCells: cells}}); err == nil {
				b.Logger.Info("planned the cells", "count", max(len(cells.Cells), 1))
			}
			return
		}
		moves := placement.PlanGroups(current, func(n *roster.Node) bool { return downFor[n.Id] > graceChecks })
		if len(moves) == 0 {
			if len(downFor) == 0 {
				fine = current
			}
			return
		}
		if _, err := b.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Moves{Moves: &roster.Moves{Moves: moves}}}); err == nil {
			b.Logger.Info("planned moves of groups", "count", len(moves))
		}
	})
}

func (b Balancer) planRounds(ctx context.Context) {
	var nextRound time.Duration
	var weighed uint64
	var uneven, retries int
	pause := shortestRoundPause
	task.Every(ctx, b.Runtime, weighPause, func() {
		if !b.leads() {
			return
		}
		current := b.Meta.Roster()
		if epoch := current.StoresEpoch(); epoch != weighed {
			weighed, nextRound, pause = epoch, 0, shortestRoundPause
		}
		if b.Runtime.Elapsed() < nextRound || len(current.AwayZones()) > 0 || !b.roundIsOver(ctx, current) {
			return
		}
		last, usages := current.Rebalance, b.weigh(ctx, current)
		// The shards are asked only if the stores' own word would have something moved.
		if len(last.GetImbalances()) > 0 || len(placement.PlanRebalance(last, usages).Imbalances) > 0 {
			if err := b.countRecorded(ctx, usages); err != nil {
				return
			}
		}
		next := placement.PlanRebalance(last, usages)
		if len(last.GetImbalances()) == 0 {
			retries = 0
		} else if len(next.Imbalances) == 0 && retries < mostRetries {
			next, retries = placement.RetryRebalance(last, usages), retries+1
		}
		if pause = min(2*pause, longestRoundPause); placement.Progressed(last, next) || len(last.GetImbalances()) == 0 {
			pause = shortestRoundPause
		}
		if uneven++; len(next.Imbalances) == 0 {
			uneven = 0
		}
		if nextRound = b.Runtime.Elapsed() + pause; len(last.GetImbalances()) == 0 && uneven < unevenLooks {
			return
		}
		if _, err := b.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Rebalance{Rebalance: next}}); err == nil {
			b.Logger.Info("planned a round of rebalancing", "round", next.Round, "bytes", placement.Surplus(next))
		}
	})
}

func (b Balancer) roundIsOver(ctx context.Context, current *roster.Roster) bool {
	if len(current.Rebalance.GetImbalances()) == 0 {
		return true
	}
	leaders := b.leaders(ctx, current)
	for shard := uint32(1); int(shard) <= current.Shards(); shard++ {
		if leaders[shard].GetRebalancedRound() != current.Rebalance.Round {
			return false
		}
	}
	return true
}

func (b Balancer) weigh(ctx context.Context, current *roster.Roster) (usages []placement.Usage) {
	stores, sparing := current.Able(config.Store), placement.SparesSSDs(current)
	level := roster.Outermost(stores)
	for i, report := range b.Reports(ctx, stores) {
		if report == nil {
			continue
		}
		usage := placement.Usage{Store: stores[i].Name, Domain: stores[i].Path()[level], StoredBytes: report.StoredBytes, FreeBytes: report.FreeBytes}
		if sparing && !stores[i].HardDisk {
			usage.Spared, usage.StagedBytes, usage.StoredBytes = true, report.StagedBytes, max(report.StoredBytes-report.StagedBytes, 0)
		}
		usages = append(usages, usage)
	}
	return usages
}

// countRecorded raises each store's bytes to what the shards have on it. Otherwise one that
// claimed to be empty would be dealt a copy of everything.
func (b Balancer) countRecorded(ctx context.Context, usages []placement.Usage) error {
	queries := make([]*catalog.Query, len(usages))
	for i, usage := range usages {
		queries[i] = catalog.InventoryDigestQuery(usage.Store)
	}
	recorded := make([]atomic.Int64, len(usages))
	err := b.Meta.EachShard(func(shard uint32) error {
		answers, err := b.Meta.AskAll(ctx, shard, queries)
		for i, answer := range answers {
			recorded[i].Add(answer.GetInventoryDigest().GetCopyBytes())
		}
		if b.Meta.IsDown(shard) { // The others may need the room. No second round begins before it is back.
			return nil
		}
		return err
	})
	for i := range usages {
		usages[i].StoredBytes = max(usages[i].StoredBytes, recorded[i].Load()-usages[i].StagedBytes)
	}
	return err
}
