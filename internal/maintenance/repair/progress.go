package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	// The copying or the verifying of a slab is given up once it has made no progress for stuckAfter.
	stuckAfter    = 90 * time.Second
	progressPause = 15 * time.Second
	longestWork   = time.Hour

	_ = uint64(store.GrantLength - 3*(progressPause+2*sealTimeout)) // Asserts that a grant outlives two lost renewals.
)

// whileProgressing runs a call that has a store work on a copy, for as long as the store gets
// on with it. A fixed time would throw away all the work of a slow store, again and again.
// A store that is being drained is not taken at its word, or it could hold up its own removal.
// It calls meanwhile after each pause.
func (r *Repairer) whileProgressing(ctx context.Context, held *catalog.Copy, id *store.CopyID, call func(context.Context) error, meanwhile func(context.Context)) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, longestWork)
	defer cancel()
	r.Runtime.Go(func() {
		defer cancel()
		var last uint64
		for movedAt := r.Runtime.Elapsed(); r.Runtime.Elapsed()-movedAt < stuckAfter && task.Sleep(ctx, r.Runtime, progressPause); meanwhile(ctx) {
			asking, cancel := r.Runtime.WithTimeout(ctx, sealTimeout)
			if steps := r.Stores.Progress(asking, r.address(held), id); steps > last && r.Meta.Roster().Node(held.Store).InService() {
				last, movedAt = steps, r.Runtime.Elapsed()
			}
			cancel()
		}
	})
	return call(ctx)
}

// untilUrgent returns a context for copying, which ends once that has lasted for stuckAfter and something
// has happened to the stores that cannot wait. A shard does one thing at a time, and a slow copy may take an hour.
func (r *Repairer) untilUrgent(ctx context.Context, urgent func(topology) bool) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := r.Runtime.AfterFunc(stuckAfter, func() {
		defer cancel()
		for !urgent(r.observeStores()) {
			if !task.Sleep(ctx, r.Runtime, progressPause) {
				return
			}
		}
	})
	return ctx, func() { stop(); cancel() }
}
