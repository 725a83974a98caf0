package reclaim

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// After a sweep, the shard is left to its users for sweepIdleFactor times as long as the commit took.
	sweepIdleFactor    = 6
	shortestSweepPause = 40 * time.Millisecond
	longestSweepPause  = 100 * time.Millisecond
	// For each passesPerExtraSweep that a shard stays behind, a commit carries one sweep more:
	// users come first, but cannot make garbage faster than it goes for ever.
	passesPerExtraSweep = 300
	mostSweepsAtOnce    = 32
)

// sweep works off what has come due in the shard, in short commits with pauses
// between them, for about as long as a pause between passes.
func (s *shardGC) sweep(ctx context.Context, pendingGC *catalog.PendingGC) error {
	s.confirmRules(ctx, pendingGC)
	one, least := []*catalog.Command{catalog.SweepCommand()}, 1
	if pendingGC.MassExpiry {
		least = catalog.ExpirySweeps
	}
	commands := slices.Repeat(one, min(least+s.sweepsBehind/passesPerExtraSweep, mostSweepsAtOnce))
	for more, end := pendingGC.Sweep, s.Runtime.Elapsed()+passPause; more; {
		began := s.Runtime.Elapsed()
		if began > end {
			s.sweepsBehind++
			return nil
		}
		results, err := s.Meta.DoAll(ctx, s.shard, commands)
		if err != nil {
			return err
		}
		if more = results[len(results)-1].SweepAgain; more {
			task.Sleep(ctx, s.Runtime, min(max(sweepIdleFactor*(s.Runtime.Elapsed()-began), shortestSweepPause), longestSweepPause))
			s.Local.AwaitFollowers(ctx, s.shard)
		}
	}
	s.sweepsBehind = 0
	return nil
}
