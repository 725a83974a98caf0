package task

import "sync"

const usualIdleWorkers = 2048

// Workers serves jobs on goroutines that it reuses, the last used first: a new
// goroutine would have to grow its stack again for every job. It does not run under the simulation.
type Workers[Job any] struct {
	// MostIdle may be set before the first job, by an owner with thousands of them at a time.
	MostIdle int

	serve   func(Job)
	running sync.WaitGroup

	mu      BriefMutex
	idle    []chan Job
	stopped bool
}

// NewWorkers returns Workers that must be stopped.
func NewWorkers[Job any](serve func(Job)) *Workers[Job] { return &Workers[Job]{serve: serve} }

// Start does not wait.
func (w *Workers[Job]) Start(job Job) {
	w.mu.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mu.Unlock()
		w.spawn(job)
		return
	}
	next := w.idle[last]
	w.idle = w.idle[:last]
	w.mu.Unlock()
	next <- job
}

func (w *Workers[Job]) spawn(first Job) {
	next := make(chan Job, 1)
	next <- first
	w.running.Go(func() {
		for job := range next {
			w.serve(job)
			w.park(next)
		}
	})
}

// park offers a worker for another job, or ends it.
func (w *Workers[Job]) park(next chan Job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped || len(w.idle) >= max(usualIdleWorkers, w.MostIdle) {
		close(next)
		return
	}
	w.idle = append(w.idle, next)
}

// Stop waits for the jobs in progress. No more may start.
func (w *Workers[Job]) Stop() {
	w.mu.Lock()
	w.stopped = true
	for _, next := range w.idle {
		close(next)
	}
	w.idle = nil
	w.mu.Unlock()
	w.running.Wait()
}
