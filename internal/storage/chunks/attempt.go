package chunks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// attempt is one try of a hedged write: it appends some chunks to all copies of one slab.
type attempt struct {
	slab   *openSlab
	chunks []*catalog.NewChunk

	mu      sync.Mutex
	waiting []string
	err     error
}

// launch starts the appends. It calls over once: when all have succeeded, or with the first failure.
func (w *hedgedWrite) launch(ctx context.Context, to *openSlab, over func(error)) *attempt {
	c, offset, payloads := w.client, to.length, to.addPrimers(w.payloads, w.Primers)
	chunks := c.layOut(to.record, offset, payloads)
	a := &attempt{slab: to, chunks: chunks[len(payloads)-len(w.payloads):]}
	buffer, frames, err := c.frame(to.record, chunks, payloads)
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
			err := c.append(ctx, to, i, offset, frames[i], w.GrowthBytes, w.pace)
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
