package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/task"
)

// watchPatience is how long a watch waits for a change. It is short, because a
// leader that has been deposed, or cut off, sees none.
const watchPatience = 2 * time.Second

// watchers are the requests that wait for a file to change.
type watchers struct {
	mu     sync.Mutex
	byFile map[uint64][]task.Signal
}

func (w *watchers) add(file uint64) (changed task.Signal, remove func()) {
	changed = task.NewSignal()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byFile == nil {
		w.byFile = map[uint64][]task.Signal{}
	}
	w.byFile[file] = append(w.byFile[file], changed)
	return changed, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.byFile[file] = slices.DeleteFunc(w.byFile[file], func(s task.Signal) bool { return s == changed })
		if len(w.byFile[file]) == 0 {
			delete(w.byFile, file)
		}
	}
}

func (w *watchers) wake(files []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, file := range files {
		for _, changed := range w.byFile[file] {
			changed.Notify()
		}
	}
}

func (s *Server) watch(ctx context.Context, request *WatchRequest) (*Response, error) {
	file := request.GetLook().GetTarget().GetPointer().GetFile()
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
		s.rt.Wait(ctx, changed, watchPatience)
	}
	view, answers, err := s.look(ctx, shard, request.Look)
	if err != nil {
		return nil, err
	}
	view.Close()
	return &Response{Answers: answers}, nil
}

// Watch is a look at a file by its id, made once the file has left a version or
// a little time has passed.
func (c *Client) Watch(ctx context.Context, look *catalog.Look, version uint64) (*catalog.Answer, error) {
	shard := entry.ShardOf(look.Target.Pointer.File)
	response, _, err := c.call(ctx, shard, watchRoute, &WatchRequest{Look: look, Version: version}, watchPatience+attemptTimeout)
	if err != nil {
		return nil, err
	}
	return response.Answers[0], nil
}
