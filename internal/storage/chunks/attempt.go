package chunks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// attempt is one try of a hedged write: it appends some chunks to all copies of one slab.
type attempt struct {
	slab *openSlab
	// offset is that of the first record, and end is where the last one ends.
	offset, end int64
	began       time.Duration
	// over is closed when all appends have succeeded, or with the first failure.
	over chan struct{}
	// cancel must be called. An attempt can outlast its write, so that its slab stays of use.
	cancel context.CancelFunc

	mu      sync.Mutex
	waiting []string
	err     error
	// last is the store whose success came last. It came at lastAt, and the first one at firstAt.
	last            string
	firstAt, lastAt time.Duration
}

// launch starts the appends. It calls over once, when the attempt is.
func (w *SlabWriter) launch(ctx context.Context, to *openSlab, records []*Record, pace Pace, over func(error)) *attempt {
	c, offset, growthBytes := w.client, to.length, growth(records)
	all, begin := to.addPrimers(records)
	ctx, cancel := context.WithCancel(sender.Detach(ctx))
	a := &attempt{slab: to, offset: begin, began: c.rt.Elapsed(), over: make(chan struct{}), cancel: cancel}
	buffer, frames, err := c.frame(to.record, offset, all)
	if a.err = err; err != nil {
		c.logger.Error("a chunk could not be encoded; check this machine's memory", "cause", err)
		close(a.over)
		over(err)
		return a
	}
	a.end, a.waiting = offset+int64(len(frames[0])), to.record.Stores()
	var sent atomic.Int32
	for i, held := range to.record.Copies {
		c.rt.Go(func() {
			err := c.append(ctx, to, i, offset, frames[i], growthBytes, pace)
			if int(sent.Add(1)) == len(to.record.Copies) {
				c.buffers.Put(buffer)
			}
			if err != nil && ctx.Err() == nil {
				c.picker.Avoid(held.Store)
			}
			if a.answered(held.Store, err, c.rt.Elapsed()) {
				over(err)
				close(a.over)
			}
		})
	}
	return a
}

// answered reports whether this is the answer that ends the attempt.
func (a *attempt) answered(name string, err error, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(waiting string) bool { return waiting == name })
	if a.err != nil {
		return false
	}
	if a.err = err; err != nil {
		return true
	}
	if a.last == "" {
		a.firstAt = now
	}
	a.last, a.lastAt = name, now
	return len(a.waiting) == 0
}

// state returns the stores that have not answered, and the first failure.
func (a *attempt) state() ([]string, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.waiting), a.err
}

// lag is how far an attempt's slowest stores are behind its quickest.
type lag struct {
	stores []string
	// The quickest took so long. The slowest had not answered from then until now, or until the attempt was over.
	quickest, from, until time.Duration
}

// lagAt reports false unless some store has succeeded, and none has failed.
func (a *attempt) lagAt(now time.Duration) (lag, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.last == "" || a.err != nil:
		return lag{}, false
	case len(a.waiting) == 0:
		return lag{[]string{a.last}, a.firstAt - a.began, a.firstAt, a.lastAt}, true
	}
	return lag{slices.Clone(a.waiting), a.firstAt - a.began, a.firstAt, now}, true
}
