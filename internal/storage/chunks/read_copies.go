package chunks

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// readCopies is a hedged read: it asks one copy after another, the next as soon as the last
// has failed or is slow. It returns the parts that none of them had intact.
func (c *Client) readCopies(ctx context.Context, places *placesInUse, parts []Part) (_ []Part, err error) {
	count := len(parts)
	numbers := make([]int64, 3*count)
	starts, wanted := numbers[:count], spanList{offsets: numbers[count : count : 2*count], lengths: numbers[2*count : 2*count]}
	for i, part := range parts {
		offset, length, _ := part.frames()
		starts[i] = wanted.add(offset, length)
	}
	id, bytes, copies := parts[0].Chunk.Slab, wanted.bytes, places.copies
	ctx, cancel := c.down.WithTimeout(ctx, silentAfter(bytes), bytes)
	defer cancel()
	first := warmCopy
	if parts[0].Chunk.Staged {
		first = int(c.rt.Random() % uint64(len(copies)))
	}
	if places.onLink != nil && c.down.IsCrowded() {
		first = c.leastBusy(copies, first)
	}
	copies = c.byPreference(copies, first)
	q := newHedgedRead(id, wanted, len(copies))
	filled := make([]bool, len(parts))
	for asked, answered := 0, 0; answered < len(copies) && ctx.Err() == nil; {
		timeout := task.Forever
		if asked < len(copies) {
			c.ask(ctx, q, copies[asked])
			asked, timeout = asked+1, slowAfter(bytes)+c.graceOn(hardDiskGrace, copies[asked])
		}
		if asked == len(copies) {
			places.doubt(ctx)
		}
		if !c.down.Wait(ctx, q.arrived, timeout, bytes, copies[asked-1].Store) {
			if ctx.Err() == nil {
				c.picker.Avoid(copies[asked-1].Store)
			}
			continue
		}
		answered++
		r := <-q.replies
		complete := r.err == nil && fillAll(parts, filled, r.Frames, starts)
		if r.Release(); complete {
			return nil, nil
		}
		failure := cmp.Or(r.err, store.ErrDamaged)
		if err = telling(err, failure); ctx.Err() == nil {
			c.reportFailure(id, r.from, failure)
		}
	}
	var missing []Part
	for i, part := range parts {
		if !filled[i] {
			missing = append(missing, part)
		}
	}
	return missing, cmp.Or(err, context.Cause(ctx))
}

// leastBusy returns the copy to ask while reads wait for each other. That is the usual one, which is
// cached, unless another's store has under half as many calls to answer.
func (c *Client) leastBusy(copies []*catalog.Copy, usual int) int {
	chosen, fewest := usual, (c.down.CallsTo(copies[usual].Store)+1)/2
	for i, held := range copies {
		if calls := c.down.CallsTo(held.Store); calls < fewest && c.picker.Responsive(held.Store) {
			chosen, fewest = i, calls
		}
	}
	return chosen
}

func fillAll(parts []Part, filled []bool, frames []byte, starts []int64) bool {
	for i, part := range parts {
		_, length, _ := part.frames()
		filled[i] = filled[i] || part.fill(frames[starts[i]:][:length])
	}
	return !slices.Contains(filled, false)
}

// fill verifies the part's frames, by their own checksums and by what was committed with the chunk.
func (p Part) fill(frames []byte) bool {
	offset, _, skip := p.frames()
	position := p.Skip - skip
	for frame := range slices.Chunk(frames, slab.FrameHeaderBytes+slab.FramePayloadBytes) {
		if slab.FrameLength(frame) != int64(len(frame)) || !isAuthentic(p.Chunk, position, frame[slab.FrameHeaderBytes:]) {
			return false
		}
		position += slab.FramePayloadBytes
	}
	return slab.Decode(p.Into, p.Chunk.Slab, offset, frames, skip) == nil && p.matchesCommit()
}
