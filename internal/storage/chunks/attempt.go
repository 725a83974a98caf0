package chunks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// attempt is one try of a hedged write: it appends some chunks to all copies of one slab.
type attempt struct {
	slab *openSlab
	// offset is that of the first record.
	offset int64

	mu      sync.Mutex
	waiting []string
	err     error
}

// launch starts the appends. It calls over once: when all have succeeded, or with the first failure.
func (w *hedgedWrite) launch(ctx context.Context, to *openSlab, over func(error)) *attempt {
	c, offset, growthBytes := w.client, to.length, growth(w.records)
	all, begin := to.addPrimers(w.records)
	a := &attempt{slab: to, offset: begin}
	buffer, frames, err := c.frame(to.record, offset, all)
	if a.err = err; err != nil {
		c.logger.Error("a chunk could not be encoded; check this machine's memory", "cause", err)
		over(err)
		return a
	}
	for _, held := range to.record.Copies {
		a.waiting = append(a.waiting, held.Store)
	}
	var sent atomic.Int32
	for i, held := range to.record.Copies {
		c.rt.Go(func() {
			err := c.append(ctx, to, i, offset, frames[i], growthBytes, w.pace)
			if int(sent.Add(1)) == len(to.record.Copies) {
				c.buffers.Put(buffer)
			}
			if err != nil && ctx.Err() == nil {
				c.picker.Avoid(held.Store)
			}
			if a.answered(held.Store, err) {
				over(err)
			}
		})
	}
	c.describe(w.records, a) // The stores need none of that, so they work meanwhile.
	w.described = a
	return a
}

// answered reports whether this is the answer that ends the attempt.
func (a *attempt) answered(name string, err error) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting = slices.DeleteFunc(a.waiting, func(waiting string) bool { return waiting == name })
	if a.err != nil {
		return false
	}
	a.err = err
	return err != nil || len(a.waiting) == 0
}

// state returns the stores that have not answered, and the first failure.
func (a *attempt) state() ([]string, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.waiting), a.err
}
