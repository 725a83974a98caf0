package reclaim

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// After a sweep, the shard is its users' for sweepRest times as long as the commit took.
	sweepRest      = 6
	leastSweepRest = 40 * time.Millisecond
	mostSweepRest  = 100 * time.Millisecond
	// For each patientPasses that a shard stays behind, a commit carries one sweep more:
	// users come first, but cannot make garbage faster than it goes for ever.
	patientPasses    = 300
	mostSweepsAtOnce = 32
)

// sweep works off what has come due in the shard, in short commits with rests
// between them, for about as long as a pause between passes.
func (s *shardChores) sweep(ctx context.Context, chores *catalog.Chores) error {
	one := []*catalog.Command{{Kind: &catalog.Command_Sweep{Sweep: &catalog.Sweep{}}}}
	commands := slices.Repeat(one, min(1+s.sweepsBehind/patientPasses, mostSweepsAtOnce))
	for more, end := chores.Sweep, s.Runtime.Elapsed()+passPause; more; {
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
			task.Sleep(ctx, s.Runtime, min(max(sweepRest*(s.Runtime.Elapsed()-began), leastSweepRest), mostSweepRest))
		}
	}
	s.sweepsBehind = 0
	return nil
}
