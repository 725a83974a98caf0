package files

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// window is a part of a read on its way to the client.
type window struct {
	*task.Future[[]byte]
	buffer   *[]byte
	borrowed bool
}

// reserve finds memory for the next window, and returns its length or zero.
// On a full link, reading ahead would only make every reader wait longer for its next bytes.
func (r *Reader) reserve() int64 {
	switch {
	case r.Range.To-r.offset > ownWindowBytes && !r.slow && !r.fetcher.chunks.ReadsWait() && r.borrowed.TryGrow(windowBytes):
		return windowBytes
	case !r.ownInUse:
		r.ownInUse = true
		return ownWindowBytes
	}
	return 0
}

// release gives back the memory of a window that the client has taken.
func (r *Reader) release(w window) {
	r.fetcher.buffers.Put(w.buffer)
	if w.borrowed {
		r.borrowed.Shrink(windowBytes)
	} else {
		r.ownInUse = false
	}
}

func (r *Reader) fetchAhead() error {
	for len(r.windows) < windowsAhead && r.offset < r.Range.To {
		f := r.fetcher
		length := r.reserve()
		if length == 0 {
			break
		}
		buffer := f.buffers.Get(int(min(length, r.Range.To-r.offset)))
		from := r.offset
		data, parts, err := r.nextWindow(*buffer)
		if err != nil {
			return err
		}
		if r.copied != nil {
			parts = slices.DeleteFunc(parts, func(p chunks.Part) bool { return p.Chunk.Staged })
		}
		wait := r.throttle(from, len(data))
		r.windows = append(r.windows, window{buffer: buffer, borrowed: length == windowBytes, Future: task.Start(f.rt, func() ([]byte, error) {
			return data, f.judgeLoss(r.ctx, r.Info.File, Range{from, from + int64(len(data))}, f.fetch(r.ctx, parts, len(data), wait))
		})})
	}
	return nil
}

// throttle returns how long a window must wait. A read of a log's newest records takes one turn for all of its windows.
// It grows with the writes' latency, so it would otherwise pass for a scan just when those wait longest (journal/reads-in-an-overload.md).
func (r *Reader) throttle(from int64, bytes int) time.Duration {
	now, length, extents := r.fetcher.rt.Elapsed(), r.Range.To-r.Range.From, r.version.first.Extents
	switch isTail := length <= longestTailBytes && len(extents) > 0 && extents[0].Chunk.Staged; {
	case isTail && from == r.Range.From:
		return r.fetcher.throttle.reserveFirst(now, int(length))
	case isTail:
		return 0
	case from == r.Range.From:
		return r.fetcher.throttle.reserveFirst(now, bytes)
	}
	return r.fetcher.throttle.reserve(now, bytes)
}

// fetch fills the parts of a window of so many bytes, after a wait.
func (f *fetcher) fetch(ctx context.Context, parts []chunks.Part, bytes int, wait time.Duration) error {
	if wait > 0 && !task.Sleep(ctx, f.rt, wait) {
		return ctx.Err()
	}
	permit, err := f.awaitTurn(ctx, len(parts), bytes)
	if err != nil {
		return err
	}
	defer permit.Release()
	return f.chunks.Read(ctx, parts)
}

// awaitTurn lets a fetch in. Short ones have a limit of their own, as a key's fetches wait in order.
func (f *fetcher) awaitTurn(ctx context.Context, extents, bytes int) (flow.Claim, error) {
	limit := f.fetches
	if bytes <= promptBytes {
		limit = f.shortFetches
	}
	return limit.Acquire(ctx, flowKeyOf(ctx), fetchWeight(extents, bytes))
}

// nextWindow returns the start of a buffer with its holes cleared, and the parts that fill the rest.
func (r *Reader) nextWindow(data []byte) (_ []byte, parts []chunks.Part, err error) {
	from, to := r.offset, r.offset+int64(len(data))
	for r.offset < to && len(parts) < catalog.MaxPage {
		if len(r.extents) == 0 {
			page, err := r.nextPage()
			if err != nil {
				return nil, nil, err
			}
			r.extents = page.GetExtents()
		}
		if len(r.extents) > 0 && r.extents[0].End() <= r.offset { // A period may begin behind the first extents of its layout.
			r.extents = r.extents[1:]
			continue
		}
		if len(r.extents) == 0 || r.extents[0].Offset >= to {
			clear(data[r.offset-from:])
			r.offset = to
			break
		}
		if to < min(r.extents[0].End(), r.Range.To) {
			if border := r.extents[0].BlockStart(to); border > from && border < to {
				to = border
				continue
			}
		}
		x := r.extents[0]
		if x.Offset < r.offset || x.End() > to {
			x = x.Clip(r.offset, to)
		}
		if parts == nil {
			parts = make([]chunks.Part, 0, len(r.extents))
		}
		clear(data[r.offset-from : x.Offset-from])
		parts = append(parts, chunks.Part{Extent: x, Into: data[x.Offset-from : x.End()-from]})
		if r.offset = x.End(); r.offset == r.extents[0].End() {
			r.extents = r.extents[1:]
		}
	}
	return data[:r.offset-from], parts, nil
}
