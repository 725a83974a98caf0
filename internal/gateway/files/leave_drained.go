package files

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// An upload looks for draining stores after each drainCheckPause, and then keeps its client waiting for about drainTurn at most.
	drainCheckPause = 30 * time.Second
	drainTurn       = 5 * time.Second
)

// tendedReader does something before each read, and after each drainCheckPause for which that blocks.
type tendedReader struct {
	io.Reader
	rt   task.Runtime
	tend func()
}

func (r *tendedReader) Read(into []byte) (int, error) {
	r.tend()
	var claimed atomic.Bool // By the timer or by the end of the read, whichever comes first.
	arrived, tended := make(chan struct{}), make(chan struct{})
	stop := r.rt.AfterFunc(drainCheckPause, func() {
		defer close(tended)
		for waiting := !claimed.Swap(true); waiting; waiting = !r.rt.Wait(context.Background(), arrived, drainCheckPause) {
			r.tend()
		}
	})
	count, err := r.Reader.Read(into)
	if stop(); claimed.Swap(true) {
		close(arrived)
		r.rt.Wait(context.Background(), tended, task.Forever)
	}
	return count, err
}

// leaveDrainedStores writes those chunks of an unfinished body again that lie on draining stores. A client
// may take any time over the rest. If this fails, the chunks stay where they are until the next try.
func (in *chunker) leaveDrainedStores(ctx context.Context, w *streamWriter, b *body) {
	if !slices.ContainsFunc(b.written, in.chunks.HoldsUpADrain) {
		return
	}
	w.Close() // Its slab may be one of those.
	for i, began := 0, in.rt.Elapsed(); i < len(b.written) && in.rt.Elapsed()-began < drainTurn; i++ {
		if in.chunks.HoldsUpADrain(b.written[i]) && in.rewrite(ctx, w, &b.written[i]) != nil {
			return
		}
	}
}
