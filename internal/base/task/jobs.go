package task

import (
	"context"
	"sync"
	"time"
)

// Jobs runs work in the background, but only one job at a time for each key.
type Jobs[Key comparable] struct {
	rt    Runtime
	ended Signal

	mu      sync.Mutex
	running map[Key]bool
}

// NewJobs returns a Jobs with none running.
func NewJobs[Key comparable](rt Runtime) *Jobs[Key] {
	return &Jobs[Key]{rt: rt, ended: NewSignal(), running: map[Key]bool{}}
}

// Running reports whether the key's job is under way.
func (j *Jobs[Key]) Running(key Key) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.running[key]
}

// Start begins a job, unless the key has one already.
func (j *Jobs[Key]) Start(key Key, work func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.running[key] {
		return
	}
	j.running[key] = true
	j.rt.Go(func() {
		work()
		j.mu.Lock()
		defer j.mu.Unlock()
		delete(j.running, key)
		j.ended.Notify()
	})
}

// Wait returns once no job is running. They must end by themselves.
func (j *Jobs[Key]) Wait() {
	for {
		j.mu.Lock()
		running := len(j.running)
		j.mu.Unlock()
		if running == 0 {
			return
		}
		j.rt.Wait(context.Background(), j.ended, Forever)
	}
}

// Poll checks the items 0 to count-1 with one timer, until ctx ends. check must not
// block. It returns the work that an item needs, or nil, and is not called for that item
// again until the work is done. So an item without work wakes no goroutine, and one
// whose work is stuck holds up no other.
func Poll(ctx context.Context, rt Runtime, pause time.Duration, count int, check func(i int) (work func())) {
	jobs := NewJobs[int](rt)
	defer jobs.Wait()
	Every(ctx, rt, pause, func() {
		for i := range count {
			if jobs.Running(i) {
				continue
			}
			if work := check(i); work != nil {
				jobs.Start(i, work)
			}
		}
	})
}
