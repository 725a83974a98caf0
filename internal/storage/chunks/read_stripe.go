package chunks

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// rebuildsAtOnce bounds a process's reads that go around a store. Each fetches six
// times its bytes, which must neither fill the memory nor swamp stores that are all slow.
const rebuildsAtOnce = 16

// fragmentRead is what a read needs of one fragment of a striped slab.
type fragmentRead struct {
	stripe slab.Stripe
	slabID uint64
	*placesInUse
	needed int

	cuts []slab.Cut
	into [][]byte
	// frames holds what each copy that has answered has in the cuts' spans.
	frames [][]byte
	// filled counts the cuts that are done, and starts has where each begins in an answer.
	filled int
	starts []int64
}

// readStripe fills parts of a striped slab. Each data fragment is a plain run of
// its chunk, so while the stores are well nothing is decoded, and no parity read.
func (c *Client) readStripe(ctx context.Context, places *placesInUse, parts []Part) error {
	id, code, copies := parts[0].Chunk.Slab, parts[0].Chunk.Code, places.copies
	if len(copies) != code.Width() {
		return fmt.Errorf("a chunk in %s lies in a slab of %d copies", code.Label(), len(copies))
	}
	stripe, reads := c.coder.Stripe(code, id), make([]*fragmentRead, code.Needed())
	for _, part := range parts {
		for _, cut := range part.cuts(stripe) {
			if reads[cut.Fragment] == nil {
				reads[cut.Fragment] = &fragmentRead{stripe: stripe, slabID: id, placesInUse: places, needed: code.Needed(), frames: make([][]byte, len(copies))}
			}
			r := reads[cut.Fragment]
			r.cuts, r.into = append(r.cuts, cut), append(r.into, part.Into[cut.From:cut.To])
		}
	}
	reads = slices.DeleteFunc(reads, func(r *fragmentRead) bool { return r == nil })
	errs := make([]error, len(reads))
	task.Each(c.rt, len(reads), len(reads), func(i int) { errs[i] = c.readFragment(ctx, reads[i]) })
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	if slices.ContainsFunc(parts, func(p Part) bool { return !p.matchesCommit() }) {
		return store.ErrDamaged
	}
	return nil
}

// cuts returns what each data fragment holds of a part.
func (p Part) cuts(stripe slab.Stripe) []slab.Cut {
	cuts := stripe.Cuts(p.Chunk.Offset, p.Chunk.Length, p.Skip, p.Length)
	for i, cut := range cuts {
		first := p.Skip + cut.From - cut.Skip
		cuts[i].Authentic = func(frame int64, payload []byte) bool {
			return isAuthentic(p.Chunk, first+frame*slab.FramePayloadBytes, payload)
		}
	}
	return cuts
}

// readFragment asks the fragment's own store. If that fails or is slow, it asks as
// many others as it takes to rebuild the fragment, and one more for each that
// fails, is slow, or has damaged frames.
func (c *Client) readFragment(ctx context.Context, r *fragmentRead) (err error) {
	var wanted spanList
	for _, cut := range r.cuts {
		r.starts = append(r.starts, wanted.add(cut.Offset, cut.Length))
	}
	bytes := wanted.bytes
	ctx, cancel := c.down.WithTimeout(ctx, silentAfter(bytes), bytes)
	defer cancel()
	own := r.copies[r.cuts[0].Fragment]
	slow := 2*slowAfter(bytes) + c.graceOn(hardDiskGrace, own)
	order, count, timeout := c.fragmentOrder(r, own, slow)
	q := newHedgedRead(r.slabID, wanted, len(order))
	var waiting []string
	rebuilding := c.rebuilds.Claim(flow.NoKey)
	defer rebuilding.Release()
	for asked := 0; (asked < len(order) || len(waiting) > 0) && ctx.Err() == nil; timeout = slow {
		if count > 1 && rebuilding.Held() == 0 {
			wait := task.Forever
			if len(waiting) > 0 {
				wait = 0 // The fragment's own store may still answer.
			}
			if rebuilding.GrowWithin(ctx, 1, wait) != nil {
				count = asked
			}
		}
		for ; asked < min(count, len(order)); asked++ {
			waiting = append(waiting, order[asked].Store)
			c.ask(ctx, q, order[asked])
		}
		if asked == len(order) {
			r.doubt(ctx)
		}
		if !c.down.Wait(ctx, q.arrived, timeout, bytes, waiting...) {
			if ctx.Err() == nil {
				c.picker.Avoid(waiting...)
			}
			count = asked + max(r.needed-r.answers(), 1)
			continue
		}
		answer := <-q.replies
		defer answer.Release()
		waiting = slices.DeleteFunc(waiting, func(name string) bool { return name == answer.from })
		from := slices.IndexFunc(r.copies, func(held *catalog.Copy) bool { return held.Store == answer.from })
		r.frames[from] = answer.Frames
		if answer.err == nil && answer.from != own.Store && r.answers() < r.needed {
			continue
		}
		if answer.err == nil && r.fill() {
			return nil
		}
		failure := cmp.Or(answer.err, store.ErrDamaged)
		err, count = telling(err, failure), asked+max(r.needed-r.answers()-len(waiting), 1)
		if ctx.Err() == nil && (answer.err != nil || answer.from == own.Store || !r.sound(from)) {
			c.reportFailure(r.slabID, answer.from, failure)
		}
	}
	return fmt.Errorf("fewer than %d of its %d fragments are sound and within reach: %w", r.needed, len(r.copies), cmp.Or(err, context.Cause(ctx)))
}

// fragmentOrder returns the order in which to ask the copies, how many to begin
// with, and how long to wait for those. Rebuilding reads several times the bytes, so
// a store that was merely slow still has a short turn first.
func (c *Client) fragmentOrder(r *fragmentRead, own *catalog.Copy, slow time.Duration) (_ []*catalog.Copy, count int, timeout time.Duration) {
	others := c.byPreference(slices.DeleteFunc(slices.Clone(r.copies), func(held *catalog.Copy) bool { return held == own }), warmCopy)
	switch {
	case !c.meta.Roster().Node(own.Store).Serving():
		c.refresh(r.slabID)
		return append(others, own), r.needed, slow
	case !c.picker.Responsive(own.Store):
		slow /= 8
	}
	return append([]*catalog.Copy{own}, others...), 1, slow
}

func (r *fragmentRead) answers() (count int) {
	for _, sent := range r.frames {
		if sent != nil {
			count++
		}
	}
	return count
}

// fill fills what cuts it can from the answers so far, and reports whether all are done.
func (r *fragmentRead) fill() bool {
	spans := make([][]byte, len(r.frames))
	for ; len(r.cuts) > r.filled; r.filled++ {
		cut := r.cuts[r.filled]
		for i, sent := range r.frames {
			if sent != nil {
				spans[i] = sent[r.starts[r.filled]:][:cut.Length]
			}
		}
		if !r.stripe.Fill(r.into[r.filled], cut, spans) {
			return false
		}
	}
	return true
}

// sound reports whether a copy's answer is undamaged in the cut that could not be filled.
func (r *fragmentRead) sound(from int) bool {
	cut, id := r.cuts[r.filled], slab.ID{Slab: r.slabID, Copy: r.copies[from].Id}
	return int64(len(slab.SoundPrefix(id.Salt(), cut.Offset, r.frames[from][r.starts[r.filled]:][:cut.Length]))) == cut.Length
}
