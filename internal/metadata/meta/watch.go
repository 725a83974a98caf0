package meta

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// watchTimeout is how long a watch waits for a change. It is short, because a
// leader that has been deposed, or cut off, sees none.
const watchTimeout = 2 * time.Second

// watchers are the requests that wait for a file to change.
type watchers struct {
	mu     sync.Mutex
	byFile map[uint64]*nextChange
}

// nextChange is shared by all who wait for the same change.
type nextChange struct {
	came    chan struct{}
	waiting int
}

func (w *watchers) add(file uint64) (changed <-chan struct{}, remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byFile == nil {
		w.byFile = map[uint64]*nextChange{}
	}
	next := w.byFile[file]
	if next == nil {
		next = &nextChange{came: make(chan struct{})}
		w.byFile[file] = next
	}
	next.waiting++
	return next.came, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if next.waiting--; next.waiting == 0 && w.byFile[file] == next {
			delete(w.byFile, file)
		}
	}
}

func (w *watchers) wake(files []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, file := range files {
		if next := w.byFile[file]; next != nil {
			close(next.came)
			delete(w.byFile, file)
		}
	}
}

func (s *Server) watch(ctx context.Context, request *WatchRequest) (*Response, error) {
	place, admitted := s.limits.watches.TryAcquire(flow.NoKey, 1)
	if !admitted {
		return nil, flow.ErrOverloaded
	}
	defer place.Release()
	file := request.GetFileQuery().GetTarget().GetPointer().GetFile()
	shard := entry.ShardOf(file)
	changed, remove := s.watchers.add(file)
	defer remove()
	view, err := s.peek(shard)
	if err != nil {
		return nil, err
	}
	version := view.Version(file)
	view.Close()
	if version == request.Version {
		s.rt.Wait(ctx, changed, watchTimeout)
	}
	view, answers, err := s.answer(ctx, shard, s.limits.forWatches(), request.FileQuery.Query())
	if err != nil {
		return nil, err
	}
	view.Close()
	return &Response{Answers: answers}, nil
}

// Watch is a query for a file by its id, made once the file has left a version or
// a little time has passed.
func (c *Client) Watch(ctx context.Context, fileQuery *catalog.FileQuery, version uint64) (*catalog.Answer, error) {
	shard := entry.ShardOf(fileQuery.Target.Pointer.File)
	response, _, err := c.call(ctx, shard, watchRoute, &WatchRequest{FileQuery: fileQuery, Version: version, Call: c.newCall()}, watchTimeout+attemptTimeout)
	if err != nil {
		return nil, err
	}
	if response.Answers[0].Deferred {
		return c.askLong(ctx, shard, fileQuery.Query())
	}
	return response.Answers[0], nil
}
