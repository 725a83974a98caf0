package files

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// rewritesPerCheck keeps a store that was away for a moment from costing all that it holds of a body.
	rewritesPerCheck = 64
	// mostRewrites is how often each chunk may be written again, on average.
	mostRewrites = 3
)

// restoreCopies comes between the end of a long body and its commit. The body may have taken
// hours, so it writes those chunks again that have lost a copy meanwhile.
func (in *chunker) restoreCopies(ctx context.Context, w *streamWriter, b *body) error {
	for checks, left := 0, mostRewrites*len(b.written); ; checks++ {
		lacking := in.chunks.Lacking(ctx, b.written, checks)
		if len(lacking) == 0 {
			return nil
		}
		if left <= 0 {
			return fmt.Errorf("%w: the body keeps losing copies", chunks.ErrUnavailable)
		}
		w.Close() // Its slab may be one of those.
		for _, i := range lacking[:min(len(lacking), rewritesPerCheck)] {
			if err := in.rewrite(ctx, w, &b.written[i]); err != nil {
				return err
			}
			left--
		}
	}
}

// checkAgain meets a shard's demand to look at a long body's copies once more. Like the body, that is not the commit's time.
func (c *committer) checkAgain(ctx context.Context, w *write, demand uint64) error {
	began := c.rt.Elapsed()
	if w.body.checkedFor != 0 && began > w.route.deadline {
		return fmt.Errorf("%w: the body's stores keep changing", chunks.ErrUnavailable)
	}
	for i := range w.body.written {
		w.body.written[i].Doubt()
	}
	err := w.body.restore(ctx)
	w.body.checkedFor, w.route.deadline = demand, w.route.deadline+c.rt.Elapsed()-began
	return err
}

func (in *chunker) rewrite(ctx context.Context, w *streamWriter, old *chunks.Written) error {
	permit, err := in.draining.Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return err
	}
	buffer := in.newBufferedChunk(permit.Release)
	defer buffer.release()
	data := buffer.data[:old.Chunk.Length]
	if err := in.chunks.Read(ctx, []chunks.Part{{Extent: &entry.Extent{Chunk: old.Chunk, Length: old.Chunk.Length}, Into: data}}); err != nil {
		return fmt.Errorf("%w: a part of the body was lost while the rest was arriving: %s", chunks.ErrUnavailable, err.Error())
	}
	written, err := w.write(ctx, data)
	if err == nil {
		if len(old.Chunk.Macs) < len(written[0].Chunk.Macs) {
			chunks.Condense(written[0].Chunk)
		}
		old.Release()
		*old = written[0]
	}
	return err
}
