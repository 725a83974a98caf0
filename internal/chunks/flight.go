package chunks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/slab"
	"fernhill.example/quarry/internal/task"
)

// flight is one attempt to append some chunks to all copies of one slab.
type flight struct {
	slab   *openSlab
	chunks []*catalog.NewChunk

	mu      sync.Mutex
	waiting []string
	err     error
}

// launch starts the appends, and notifies changed when all have succeeded or one has failed.
func (c *Client) launch(ctx context.Context, to *openSlab, payloads [][]byte, pace Pace, changed task.Signal) *flight {
	offset := to.length
	f := &flight{slab: to, chunks: layOut(to.record, offset, payloads)}
	buffer, frames, err := c.frame(to.record, f.chunks, payloads)
	if f.err = err; err != nil {
		c.logger.Error("a chunk could not be encoded; check this machine's memory", "cause", err)
		changed.Notify()
		return f
	}
	for _, place := range to.record.Copies {
		f.waiting = append(f.waiting, place.Store)
	}
	var sent atomic.Int32
	for i, place := range to.record.Copies {
		c.rt.Go(func() {
			err := c.append(ctx, to.record, i, offset, frames[i], pace)
			if int(sent.Add(1)) == len(to.record.Copies) {
				c.buffers.Put(buffer)
			}
			if err != nil && ctx.Err() == nil {
				c.picker.Avoid(place.Store)
			}
			if f.answered(place.Store, err) {
				changed.Notify()
			}
		})
	}
	return f
}

// answered reports whether the flight is now over.
func (f *flight) answered(name string, err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = slices.DeleteFunc(f.waiting, func(waiting string) bool { return waiting == name })
	if f.err == nil {
		f.err = err
	}
	return f.err != nil || len(f.waiting) == 0
}

// state returns the stores that have not answered, and the first failure.
func (f *flight) state() ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.waiting), f.err
}

func storedLength(payloads [][]byte) (length int64) {
	for _, payload := range payloads {
		length += slab.StoredLength(int64(len(payload)))
	}
	return length
}
