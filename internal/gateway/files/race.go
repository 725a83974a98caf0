package files

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// A write is starving once it has lost so many races for its names, and has tried for so long. Most that lose one win the next.
const starvingLosses, starvingAfter = 2, time.Second

// race keeps a write from starting over without end, because its names change hands faster than it gets from them to their files.
type race struct {
	*router
	losses int
	// Requests that begin after starvingAt are to wait for it. So its own steps pass, though a shard dates them a little late.
	starvingAt time.Duration
	// steadyAt is the earliest moment for its next barriers, and over ends them.
	steadyAt time.Duration
	over     chan struct{}
}

func (ro *router) newRace() race {
	starvingAt := ro.rt.Elapsed() + starvingAfter
	return race{router: ro, starvingAt: starvingAt, steadyAt: starvingAt}
}

// lostAtName reports whether a name has changed hands since a target was made for it.
func lostAtName(target *catalog.Target, result *catalog.Result) bool {
	outcome := result.GetOutcome()
	return outcome == catalog.Outcome_OUTCOME_RETIRED || outcome == catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS && target.CheckedRevision != 0
}

// attemptTime is how long an attempt may need from a name to its decision.
func (r *race) attemptTime() time.Duration {
	const commitsInARow = 9
	return commitsInARow * r.meta.UsualCommit()
}

// lose notes a lost race, and steadies the names of a write that is starving.
func (r *race) lose(ctx context.Context, names ...string) {
	now := r.rt.Elapsed()
	if r.losses++; r.losses < starvingLosses || now < r.steadyAt {
		return
	}
	r.end()
	length := min(max(catalog.LongestBarrier, r.attemptTime()), catalog.LongestSteadying)
	r.steadyAt, r.over = now+length, make(chan struct{})
	for _, name := range names {
		if name != "" {
			r.meta.SteadyName(ctx, name, r.starvingAt+r.meta.UsualCommit(), length, r.over)
		}
	}
}

func (r *race) end() {
	if r.over != nil {
		close(r.over)
		r.over = nil
	}
}
