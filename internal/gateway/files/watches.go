package files

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// followerTimeout bounds how long a follower waits for an overload to pass.
const followerTimeout = 10 * time.Minute

// watcher lets all followers of a file share one call that waits at its shard. However
// many there are, an idle file costs the shard as much as it does with one.
type watcher struct {
	*router
	fetcher *fetcher

	mu      sync.Mutex
	watches map[watchID]*watch
}

// watchID is all that a shard's answer to "has it changed?" depends on.
type watchID struct {
	file, origin, version uint64
	confinedTo            string
}

// watch is one such call.
type watch struct {
	done chan struct{}
	// unchanged is set if the shard has said so.
	unchanged bool
}

// join returns the watch that is open, or a new one, which the caller must then carry out and end.
func (wr *watcher) join(id watchID) (w *watch, isNew bool) {
	wr.mu.Lock()
	defer wr.mu.Unlock()
	if w = wr.watches[id]; w != nil {
		return w, false
	}
	w = &watch{done: make(chan struct{})}
	wr.watches[id] = w
	return w, true
}

// end may be called again, and then does nothing.
func (wr *watcher) end(id watchID, w *watch, unchanged bool) {
	wr.mu.Lock()
	defer wr.mu.Unlock()
	if wr.watches[id] == w {
		delete(wr.watches, id)
		w.unchanged = unchanged
		close(w.done)
	}
}

// openNext opens a file once it has changed from the id's version, or a little time has passed.
func (wr *watcher) openNext(ctx context.Context, target *catalog.Target, part Range, id watchID) (*Reader, error) {
	for {
		if err := cmp.Or(ctx.Err(), keyring.From(ctx).Check(ctx)); err != nil {
			return nil, err
		}
		w, isNew := wr.join(id)
		if !isNew && (!wr.rt.Wait(ctx, w.done, task.Forever) || w.unchanged) {
			continue
		}
		return wr.openWithRetry(ctx, target, part, func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (answer *catalog.Answer, err error) {
			fileQuery.ConfinedTo = id.confinedTo
			if !isNew {
				return wr.fetcher.finder.ask(ctx, shard, fileQuery)
			}
			answer, err = wr.meta.Watch(ctx, fileQuery, id.version)
			wr.end(id, w, err == nil && answer.Outcome() == catalog.Outcome_OUTCOME_DONE && answer.Result.Info.Version == id.version)
			return answer, err
		})
	}
}

// openWithRetry waits for an overload to pass. One large append makes all of a file's
// followers want memory at once, and it is too late to tell them to come back.
func (wr *watcher) openWithRetry(ctx context.Context, target *catalog.Target, part Range, ask asker) (*Reader, error) {
	backoff := task.Backoff{First: 10 * time.Millisecond, Longest: time.Second}
	for deadline := wr.rt.Elapsed() + followerTimeout; ; {
		r, err := wr.fetcher.open(ctx, target, part, ask)
		if !errors.Is(err, ErrOverloaded) || wr.rt.Elapsed() > deadline || !backoff.Sleep(ctx, wr.rt) {
			return r, err
		}
	}
}
