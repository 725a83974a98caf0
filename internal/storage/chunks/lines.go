package chunks

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

// A peek that is given up is not heard any more, so it has longer than a read does before a hedge.
const peekPatience = 4

// LineProbe is a probe of one chunk's index of lines.
type LineProbe struct {
	*lineindex.Probe
	Chunk *entry.Chunk
	// Table stays nil if the index cannot be read.
	Table *lineindex.Table
}

// parts returns the probe's pieces, in the chunk's stored bytes.
func (p *LineProbe) parts(chunk *entry.Chunk) []Part {
	parts := make([]Part, len(p.Pieces))
	for i, piece := range p.Pieces {
		parts[i] = Part{&entry.Extent{Chunk: chunk, Skip: p.Chunk.DataLength() + piece.Offset, Length: int64(len(piece.Into))}, piece.Into}
	}
	return parts
}

// ProbeLines answers what probes it can. An index authenticates its own pieces, so one store is asked for just those, which
// are a hundredth of their frames. If that fails or is slow, an ordinary read goes around the store, and reports any damage.
func (c *Client) ProbeLines(ctx context.Context, probes []*LineProbe) {
	probes = slices.SortedFunc(slices.Values(probes), func(a, b *LineProbe) int { return compareChunks(a.Chunk, b.Chunk) })
	var bySlab [][]*LineProbe
	for rest := probes; len(rest) > 0; {
		count, pieces := 0, 0
		for ; count < len(rest) && rest[count].Chunk.Slab == rest[0].Chunk.Slab && pieces < requestParts/2; count++ {
			pieces += len(rest[count].Pieces)
		}
		bySlab, rest = append(bySlab, rest[:count]), rest[count:]
	}
	task.Each(c.rt, len(bySlab), bulkRequestsAtOnce, func(i int) {
		var parts []Part
		for _, p := range bySlab[i] {
			parts = append(parts, p.parts(p.Chunk)...)
		}
		if !c.peek(ctx, parts) {
			return
		}
		for _, p := range bySlab[i] {
			p.Table, _ = p.Answer() // The read below is for those that fail.
		}
	})
	failed := slices.DeleteFunc(probes, func(p *LineProbe) bool { return p.Table != nil })
	task.Each(c.rt, len(failed), requestsAtOnce, func(i int) {
		p, stored := failed[i], failed[i].Chunk.CloneVT()
		if stored.Compression = nil; c.Read(ctx, p.parts(stored)) == nil {
			p.Table, _ = p.Answer() // Without a table, the chunk is scanned.
		}
	})
}

// peek fills parts of one slab's stored bytes with whatever the stores send, and reports whether those have answered in time.
func (c *Client) peek(ctx context.Context, parts []Part) bool {
	chunk := parts[0].Chunk
	copies, err := c.locate(ctx, chunk)
	if err != nil || len(copies) == 0 || chunk.Code.Striped() && len(copies) != chunk.Code.Width() {
		return false
	} else if !chunk.Code.Striped() {
		copies = c.byPreference(copies, warmCopy)
	}
	wanted, into := make([]spanList, chunk.Code.Needed()), make([][][]byte, chunk.Code.Needed())
	for _, frame := range appendFrames(nil, parts) {
		p := frame[0]
		share := p.Chunk.Code.Share(p.Chunk.Length)
		offset, _, skip := slab.Locate(p.Chunk.Offset, share, p.Skip%share, p.Length)
		fragment := p.Skip / share
		w := &wanted[fragment]
		w.offsets, w.lengths, w.bytes = append(w.offsets, offset+slab.FrameHeaderBytes+skip), append(w.lengths, p.Length), w.bytes+int(p.Length)
		into[fragment] = append(into[fragment], p.Into)
	}
	for fragment, spans := range wanted {
		if spans.bytes == 0 {
			continue
		}
		held, q := copies[fragment], newHedgedRead(chunk.Slab, spans, 1)
		if !c.picker.Responsive(held.Store) {
			return false
		}
		if c.ask(ctx, q, held); !c.down.Wait(ctx, q.arrived, peekPatience*slowAfter(spans.bytes)+c.graceOn(hardDiskGrace, held), spans.bytes) {
			if ctx.Err() == nil {
				c.picker.Avoid(held.Store)
			}
			return false
		}
		r := <-q.replies
		for rest, i := r.Frames, 0; r.err == nil && i < len(into[fragment]); i++ {
			rest = rest[copy(into[fragment][i], rest):]
		}
		if r.Release(); r.err != nil {
			return false
		}
	}
	return true
}
