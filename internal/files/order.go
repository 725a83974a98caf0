package files

import (
	"context"
	"sync"

	"fernhill.example/quarry/internal/task"
)

// putOrder has the puts to one name commit one after another, in the order in which
// their bodies arrived. ffmpeg sends each version of a playlist on a new connection, and
// waits for no answer. If those puts raced, an old playlist could be the one that stays.
type putOrder struct {
	mu sync.Mutex
	// last has, for each name, a channel that is closed when its latest put has ended.
	last map[string]chan struct{}
}

// await waits for the puts to a name that came earlier. The caller's own ends with done.
func (o *putOrder) await(ctx context.Context, rt task.Runtime, name string) (done func(), err error) {
	own := make(chan struct{})
	o.mu.Lock()
	if o.last == nil {
		o.last = map[string]chan struct{}{}
	}
	previous := o.last[name]
	o.last[name] = own
	o.mu.Unlock()
	if previous != nil && !rt.Wait(ctx, previous, patience) {
		err = ErrOverloaded
	}
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if close(own); o.last[name] == own {
			delete(o.last, name)
		}
	}, err
}
