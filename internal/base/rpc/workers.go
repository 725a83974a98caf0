package rpc

import "sync"

const maxIdleWorkers = 2048

// workers runs calls on goroutines that it reuses, the last used first: a new
// goroutine would have to grow its stack again for every call.
type workers struct {
	running sync.WaitGroup

	mu      sync.Mutex
	idle    []chan call
	stopped bool
}

func (w *workers) start(c call) {
	w.mu.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mu.Unlock()
		w.spawn(c)
		return
	}
	next := w.idle[last]
	w.idle = w.idle[:last]
	w.mu.Unlock()
	next <- c
}

func (w *workers) spawn(first call) {
	next := make(chan call, 1)
	next <- first
	w.running.Go(func() {
		for c := range next {
			c.serve()
			w.park(next)
		}
	})
}

// park offers a worker for another call, or ends it.
func (w *workers) park(next chan call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped || len(w.idle) == maxIdleWorkers {
		close(next)
		return
	}
	w.idle = append(w.idle, next)
}

// stop waits for the calls in progress. No more may start.
func (w *workers) stop() {
	w.mu.Lock()
	w.stopped = true
	for _, next := range w.idle {
		close(next)
	}
	w.idle = nil
	w.mu.Unlock()
	w.running.Wait()
}
