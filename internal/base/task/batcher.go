package task

import (
	"slices"
	"time"
)

// BatchLimits bound a Batcher. Weights are in whatever unit Add is given.
type BatchLimits struct {
	Workers     int
	BatchWeight int
	QueueWeight int
	// Pace, if set, is the least time from a batch of so many items to the next,
	// unless that one is full.
	// It makes batches larger, so that more items share a call or an fsync. It is off by default because items
	// wait for it. Set it where a batch costs much more than an item. See journal/commit-rounds.md, which did not
	// measure its gain apart from other changes.
	Pace func(items int) time.Duration
	// Enough, if set, is how many items make a batch that need not wait for the Pace.
	Enough func() int
}

// Batcher hands items to a few workers. What arrives while they are busy, or
// before the pace allows, makes the next batch; so batches grow with the load, and
// an idle system adds no delay.
type Batcher[T any] struct {
	rt     Runtime
	limits BatchLimits
	run    func(worker int, batch []T)

	mu   BriefMutex
	busy []bool
	// gathering is set while some worker is about to take a batch.
	gathering bool
	notBefore time.Duration
	// pause is set while that worker waits for the pace.
	pause   *pause
	items   []T
	weights []int
	queued  int
}

type pause struct {
	worker int
	stop   func()
}

// NewBatcher returns a Batcher that calls run for each batch, from at most
// limits.Workers goroutines at once.
func NewBatcher[T any](rt Runtime, limits BatchLimits, run func(worker int, batch []T)) *Batcher[T] {
	return &Batcher[T]{rt: rt, limits: limits, run: run, busy: make([]bool, limits.Workers)}
}

// Add queues an item, and reports whether there was room.
func (b *Batcher[T]) Add(item T, weight int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.recruit()
	return b.queue(item, weight)
}

// AddOrRun is Add for a caller that can afford to run one batch. If one may start at once, no goroutine is woken for it.
func (b *Batcher[T]) AddOrRun(item T, weight int) bool {
	b.mu.Lock()
	added := b.queue(item, weight)
	worker := b.reserve()
	if b.mu.Unlock(); worker >= 0 {
		b.work(worker)
	}
	return added
}

func (b *Batcher[T]) queue(item T, weight int) bool {
	if b.queued >= b.limits.QueueWeight {
		return false
	}
	b.items, b.weights, b.queued = append(b.items, item), append(b.weights, weight), b.queued+weight
	if b.limits.Enough != nil && len(b.items) >= b.limits.Enough() {
		if b.notBefore = 0; b.pause != nil {
			b.pause.stop()
			b.busy[b.pause.worker], b.gathering, b.pause = false, false, nil
		}
	}
	return true
}

// reserve takes the lowest idle worker, if items wait and nobody is coming for them. It returns that worker if it may start now, and otherwise -1.
func (b *Batcher[T]) reserve() (worker int) {
	worker = slices.Index(b.busy, false)
	if worker < 0 || b.gathering || len(b.items) == 0 {
		return -1
	}
	b.busy[worker], b.gathering = true, true
	wait := b.notBefore - b.rt.Elapsed()
	if wait <= 0 {
		return worker
	}
	p := &pause{worker: worker}
	b.pause, p.stop = p, b.rt.AfterFunc(wait, func() { b.endPause(p) })
	return -1
}

// endPause may come although the pause was stopped.
func (b *Batcher[T]) endPause(p *pause) {
	b.mu.Lock()
	current := b.pause == p
	if current {
		b.pause = nil
	}
	if b.mu.Unlock(); current {
		b.work(p.worker)
	}
}

// recruit starts a worker, if one is needed.
func (b *Batcher[T]) recruit() {
	if worker := b.reserve(); worker >= 0 {
		b.rt.Go(func() { b.work(worker) })
	}
}

func (b *Batcher[T]) work(worker int) {
	b.run(worker, b.take())
	b.mu.Lock()
	defer b.mu.Unlock()
	b.busy[worker] = false
	b.recruit()
}

func (b *Batcher[T]) take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	count, weight := 1, b.weights[0]
	for ; count < len(b.items) && weight+b.weights[count] <= b.limits.BatchWeight; count++ {
		weight += b.weights[count]
	}
	batch := slices.Clone(b.items[:count])
	b.items, b.weights = slices.Delete(b.items, 0, count), slices.Delete(b.weights, 0, count)
	b.queued, b.gathering = b.queued-weight, false
	if b.limits.Pace != nil && len(b.items) == 0 {
		b.notBefore = b.rt.Elapsed() + b.limits.Pace(count)
	}
	b.recruit()
	return batch
}
