package store

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// backgroundBytesPerSecond is shared by a store's fetches and verifies, and
// leaves the rest of the disk to users.
const backgroundBytesPerSecond = 200_000_000

// pacer spaces out background work. It saves no credit while idle, so work
// never comes in a burst.
type pacer struct {
	rt   task.Runtime
	mu   sync.Mutex
	next time.Duration
}

// take waits until the bytes taken before have had their time.
func (p *pacer) take(ctx context.Context, bytes int64) error {
	now := p.rt.Elapsed()
	p.mu.Lock()
	start := max(p.next, now)
	p.next = start + time.Duration(bytes)*time.Second/backgroundBytesPerSecond
	p.mu.Unlock()
	if start > now {
		task.Sleep(ctx, p.rt, start-now)
	}
	return ctx.Err()
}
