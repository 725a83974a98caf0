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
	// steadyAt is the earliest moment for its next barriers, and over ends them.
	steadyAt time.Duration
	over     chan struct{}
}

func (ro *router) newRace() race { return race{router: ro, steadyAt: ro.rt.Elapsed() + starvingAfter} }

// lostAtName reports whether a name has changed hands since a target was made for it.
func lostAtName(target *catalog.Target, result *catalog.Result) bool {
	outcome := result.GetOutcome()
	return outcome == catalog.Outcome_OUTCOME_RETIRED || outcome == catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS && target.CheckedRevision != 0
}

// lose notes a lost race, and steadies the names of a write that is starving.
func (r *race) lose(ctx context.Context, names ...string) {
	now := r.rt.Elapsed()
	if r.losses++; r.losses < starvingLosses || now < r.steadyAt {
		return
	}
	r.end()
	r.steadyAt, r.over = now+catalog.LongestBarrier, make(chan struct{})
	for _, name := range names {
		if name != "" {
			r.meta.SteadyName(ctx, name, r.over)
		}
	}
}

func (r *race) end() {
	if r.over != nil {
		close(r.over)
	}
}
