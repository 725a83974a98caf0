package chunks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/slab"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const (
	requestBytes   = 1 << 20
	requestParts   = 1024
	requestsAtOnce = 8
)

// Part is an extent of at most MaxLength, and where its bytes are to go.
type Part struct {
	*entry.Extent
	Into []byte
}

func (p Part) frames() (offset, length, skip int64) {
	return slab.Locate(p.Chunk.Offset, p.Chunk.Length, p.Skip, p.Length)
}

// fill verifies the part's frames, and for a whole chunk also the checksum that
// was committed with it.
func (p Part) fill(frames []byte) bool {
	offset, _, skip := p.frames()
	return slab.Decode(p.Into, p.Chunk.Slab, offset, frames, skip) == nil && p.matchesCommit()
}

func (p Part) matchesCommit() bool {
	return p.Length != p.Chunk.Length || slab.Checksum(0, p.Into) == p.Chunk.Checksum
}

// readStored fills parts that count their chunks' stored bytes. It asks for all
// that lie in one slab together, and reorders the slice.
func (c *Client) readStored(ctx context.Context, parts []Part) error {
	ctx, cancel := c.rt.WithTimeout(ctx, patience)
	defer cancel()
	slices.SortFunc(parts, func(a, b Part) int {
		return cmp.Or(compareChunks(a.Chunk, b.Chunk), cmp.Compare(a.Skip, b.Skip))
	})
	var requests [][]Part
	for len(parts) > 0 {
		count, bytes := 0, int64(0)
		for count < min(len(parts), requestParts) && bytes < requestBytes && parts[count].Chunk.Slab == parts[0].Chunk.Slab {
			_, length, _ := parts[count].frames()
			bytes += length
			count++
		}
		requests, parts = append(requests, parts[:count:count]), parts[count:]
	}
	errs := make([]error, len(requests))
	task.Each(c.rt, len(requests), requestsAtOnce, func(i int) { errs[i] = c.readSlab(ctx, requests[i]) })
	failure := &ReadError{Cause: cmp.Or(errs...)}
	if failure.Cause == nil {
		return nil
	}
	for i, err := range errs {
		if err != nil {
			failure.Slabs = append(failure.Slabs, requests[i][0].Chunk.Slab)
		}
	}
	return failure
}

// ReadError is the only error of Read. The parts in all other slabs were filled.
type ReadError struct {
	Slabs []uint64
	Cause error
}

func (e *ReadError) Error() string { return e.Cause.Error() }
func (e *ReadError) Unwrap() error { return e.Cause }

// readSlab tries the copies where the slab was last seen, then looks it up again.
func (c *Client) readSlab(ctx context.Context, parts []Part) error {
	id := parts[0].Chunk.Slab
	backoff := task.Backoff{First: 20 * time.Millisecond, Longest: time.Second}
	for {
		copies, err := c.locate(ctx, id)
		if err == nil && parts[0].Chunk.Code.Striped() {
			err = c.readStripe(ctx, copies, parts)
		} else if err == nil {
			parts, err = c.readCopies(ctx, copies, parts)
		}
		if err == nil || errors.Is(err, ErrGone) {
			return err
		}
		c.places.Remove(id)
		if !backoff.Sleep(ctx, c.rt) {
			return fmt.Errorf("%w with slab %x: %w", ErrUnavailable, id, err)
		}
	}
}

// readCopies asks one copy after another, the next as soon as the last has failed
// or is slow. It returns the parts that none of them had intact.
func (c *Client) readCopies(ctx context.Context, copies []*catalog.Copy, parts []Part) (_ []Part, err error) {
	id, bytes := parts[0].Chunk.Slab, 0
	offsets, lengths := make([]int64, len(parts)), make([]int64, len(parts))
	for i, part := range parts {
		offsets[i], lengths[i], _ = part.frames()
		bytes += int(lengths[i])
	}
	ctx, cancel := c.rt.WithTimeout(ctx, 100*slowAfter(bytes))
	defer cancel()
	first := warmCopy
	if parts[0].Chunk.Staged {
		first = int(c.rt.Random() % uint64(len(copies)))
	}
	copies = c.byPreference(copies, first)
	q := newInquiry(id, offsets, lengths, len(copies))
	filled := make([]bool, len(parts))
	for asked, answered := 0, 0; answered < len(copies) && ctx.Err() == nil; {
		timeout := task.Forever
		if asked < len(copies) {
			place := copies[asked]
			asked, timeout = asked+1, slowAfter(bytes)
			c.ask(ctx, q, place)
		}
		if !c.rt.Wait(ctx, q.arrived, timeout) {
			if ctx.Err() == nil {
				c.picker.Avoid(copies[asked-1].Store)
			}
			continue
		}
		answered++
		r := <-q.replies
		complete := r.err == nil && fillAll(parts, filled, r.Frames, lengths)
		if r.Return(); complete {
			return nil, nil
		}
		err = cmp.Or(r.err, store.ErrDamaged)
		c.complain(id, r.from, err)
	}
	var missing []Part
	for i, part := range parts {
		if !filled[i] {
			missing = append(missing, part)
		}
	}
	return missing, cmp.Or(err, ctx.Err())
}

func fillAll(parts []Part, filled []bool, frames []byte, lengths []int64) bool {
	for i, part := range parts {
		filled[i] = filled[i] || part.fill(frames[:lengths[i]])
		frames = frames[lengths[i]:]
	}
	return !slices.Contains(filled, false)
}

func (e *ReadError) add(err error) {
	if other, failed := errors.AsType[*ReadError](err); failed {
		e.Slabs, e.Cause = append(e.Slabs, other.Slabs...), cmp.Or(e.Cause, other.Cause)
	}
}
