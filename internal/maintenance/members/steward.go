package members

import (
	"context"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/base/task"
)

const (
	planPause = 500 * time.Millisecond
	// graceChecks is how many checks, about a minute's worth, a meta node may be down
	// before its replicas go elsewhere. Counting checks forgives the steward's own pauses.
	graceChecks = 140

	weighPause = 5 * time.Second
	// unevenLooks in a row begin a rebalancing. A few large writes tilt a young cluster for a moment.
	unevenLooks = 3
	// Rounds of rebalancing that achieve nothing come ever more rarely.
	shortestRoundPause = 10 * time.Second
	longestRoundPause  = 10 * time.Minute
)

// Steward plans, on the meta node that leads the root group, where replicas and
// slabs should be. Its plans are values in the roster, and it carries none out.
type Steward struct {
	Operator
	Logger  *slog.Logger
	Leading func(group uint32) (term uint64, ok bool)
}

// Run works until ctx ends.
func (s Steward) Run(ctx context.Context) {
	task.All(s.Runtime, func() { s.planGroups(ctx) }, func() { s.planRounds(ctx) })
}

func (s Steward) leads() bool {
	_, leading := s.Leading(roster.RootGroup)
	return leading
}

func (s Steward) planGroups(ctx context.Context) {
	var downFor map[uint64]int
	var fine *roster.Roster // It needs no moves, and has no node whose grace could end.
	task.Every(ctx, s.Runtime, planPause, func() {
		if !s.leads() {
			downFor = nil
			return
		}
		current, before := s.Meta.Roster(), downFor
		if current == fine {
			return
		}
		downFor = map[uint64]int{}
		for _, n := range current.Nodes {
			if n.Down {
				downFor[n.Id] = before[n.Id] + 1
			}
		}
		moves := placement.PlanGroups(current, func(n *roster.Node) bool { return downFor[n.Id] > graceChecks })
		if len(moves) == 0 {
			if len(downFor) == 0 {
				fine = current
			}
			return
		}
		if _, err := s.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Moves{Moves: &roster.Moves{Moves: moves}}}); err == nil {
			s.Logger.Info("planned moves of groups", "count", len(moves))
		}
	})
}

func (s Steward) planRounds(ctx context.Context) {
	var nextRound time.Duration
	var weighed uint64
	var uneven int
	pause := shortestRoundPause
	task.Every(ctx, s.Runtime, weighPause, func() {
		if !s.leads() {
			return
		}
		current := s.Meta.Roster()
		if epoch := current.StoresEpoch(); epoch != weighed {
			weighed, nextRound, pause = epoch, 0, shortestRoundPause
		}
		if s.Runtime.Elapsed() < nextRound || !s.roundIsOver(ctx, current) {
			return
		}
		last, next := current.Rebalance, placement.PlanRebalance(current.Rebalance, s.weigh(ctx, current))
		if pause = min(2*pause, longestRoundPause); placement.Progressed(last, next) || len(last.GetTilts()) == 0 {
			pause = shortestRoundPause
		}
		if uneven++; len(next.Tilts) == 0 {
			uneven = 0
		}
		if nextRound = s.Runtime.Elapsed() + pause; len(last.GetTilts()) == 0 && uneven < unevenLooks {
			return
		}
		if _, err := s.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Rebalance{Rebalance: next}}); err == nil {
			s.Logger.Info("planned a round of rebalancing", "round", next.Round, "bytes", placement.Surplus(next))
		}
	})
}

func (s Steward) roundIsOver(ctx context.Context, current *roster.Roster) bool {
	if len(current.Rebalance.GetTilts()) == 0 {
		return true
	}
	leaders := s.leaders(ctx, current)
	for shard := uint32(1); int(shard) <= current.Shards(); shard++ {
		if leaders[shard].GetRebalancedRound() != current.Rebalance.Round {
			return false
		}
	}
	return true
}

func (s Steward) weigh(ctx context.Context, current *roster.Roster) (usages []placement.Usage) {
	stores := current.Able(config.Store)
	for i, report := range s.Reports(ctx, stores) {
		if report != nil {
			usages = append(usages, placement.Usage{Store: stores[i].Name, Rack: stores[i].Rack, StoredBytes: report.StoredBytes, FreeBytes: report.FreeBytes})
		}
	}
	return usages
}
