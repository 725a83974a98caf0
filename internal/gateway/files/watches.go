package files

import (
	"cmp"
	"context"
	"sync"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// watches lets all followers of a file share one call that waits at its shard. However
// many there are, an idle file costs the shard as much as it does with one.
type watches struct {
	mu   sync.Mutex
	open map[watchID]*watch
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
func (ws *watches) join(id watchID) (w *watch, isNew bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w = ws.open[id]; w != nil {
		return w, false
	}
	if ws.open == nil {
		ws.open = map[watchID]*watch{}
	}
	w = &watch{done: make(chan struct{})}
	ws.open[id] = w
	return w, true
}

// end may be called again, and then does nothing.
func (ws *watches) end(id watchID, w *watch, unchanged bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.open[id] == w {
		delete(ws.open, id)
		w.unchanged = unchanged
		close(w.done)
	}
}

// openNext opens a file once it has left a version, or a little time has passed.
func (s *Service) openNext(ctx context.Context, target *catalog.Target, part Range, id watchID) (*Reader, error) {
	for {
		if err := cmp.Or(ctx.Err(), keyring.From(ctx).Check(ctx)); err != nil {
			return nil, err
		}
		w, isNew := s.watches.join(id)
		if !isNew && (!s.rt.Wait(ctx, w.done, task.Forever) || w.unchanged) {
			continue
		}
		return s.openWithRetry(ctx, target, part, func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (answer *catalog.Answer, err error) {
			fileQuery.ConfinedTo = id.confinedTo
			if !isNew {
				return s.ask(ctx, shard, fileQuery)
			}
			answer, err = s.meta.Watch(ctx, fileQuery, id.version)
			s.watches.end(id, w, err == nil && answer.Outcome() == catalog.Outcome_OUTCOME_DONE && answer.Result.Info.Version == id.version)
			return answer, err
		})
	}
}
