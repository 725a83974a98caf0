package files

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/task"
)

// budgetPatience is how long a request waits for memory before it is turned away.
const budgetPatience = 2 * time.Second

// budget bounds the bytes that requests hold in memory.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) take(ctx context.Context, rt task.Runtime, bytes int64) error {
	if b.tryTake(bytes) {
		return nil
	}
	backoff := task.Backoff{First: time.Millisecond, Longest: 100 * time.Millisecond}
	for deadline := rt.Elapsed() + budgetPatience; rt.Elapsed() < deadline && backoff.Sleep(ctx, rt); {
		if b.tryTake(bytes) {
			return nil
		}
	}
	return ErrOverloaded
}

func (b *budget) tryTake(bytes int64) bool {
	if b.used.Add(bytes) <= b.limit {
		return true
	}
	b.give(bytes)
	return false
}

func (b *budget) give(bytes int64) { b.used.Add(-bytes) }

func (b *budget) halfUsed() bool { return b.used.Load() > b.limit/2 }
