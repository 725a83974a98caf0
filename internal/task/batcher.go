package task

import (
	"slices"
	"sync"
)

// BatchLimits bound a Batcher. Weights are in whatever unit Add is given.
type BatchLimits struct {
	Workers     int
	BatchWeight int
	QueueWeight int
}

// Batcher hands items to a few workers. It never waits to fill a batch: what
// arrives while all workers are busy makes the next one, so batches grow with
// the load and an idle system adds no delay.
type Batcher[T any] struct {
	rt     Runtime
	limits BatchLimits
	run    func(worker int, batch []T)

	mu      sync.Mutex
	busy    []bool
	items   []T
	weights []int
	queued  int
}

// NewBatcher returns a Batcher that calls run for each batch, from at most
// limits.Workers goroutines at once.
func NewBatcher[T any](rt Runtime, limits BatchLimits, run func(worker int, batch []T)) *Batcher[T] {
	return &Batcher[T]{rt: rt, limits: limits, run: run, busy: make([]bool, limits.Workers)}
}

// Add queues an item, and reports whether there was room.
func (b *Batcher[T]) Add(item T, weight int) bool {
	b.mu.Lock()
	if b.queued >= b.limits.QueueWeight {
		b.mu.Unlock()
		return false
	}
	b.items, b.weights, b.queued = append(b.items, item), append(b.weights, weight), b.queued+weight
	worker := slices.Index(b.busy, false)
	if worker >= 0 {
		b.busy[worker] = true
	}
	b.mu.Unlock()
	if worker >= 0 {
		b.rt.Go(func() {
			for batch := b.take(worker); len(batch) > 0; batch = b.take(worker) {
				b.run(worker, batch)
			}
		})
	}
	return true
}

// take returns the next batch, or lets the worker go.
func (b *Batcher[T]) take(worker int) []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	count, weight := 0, 0
	for count < len(b.items) && (count == 0 || weight+b.weights[count] <= b.limits.BatchWeight) {
		weight += b.weights[count]
		count++
	}
	batch := slices.Clone(b.items[:count])
	b.items, b.weights = slices.Delete(b.items, 0, count), slices.Delete(b.weights, 0, count)
	b.queued -= weight
	b.busy[worker] = count > 0
	return batch
}
