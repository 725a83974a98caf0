package chunks

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/codec"
)

// hasBlocks reports whether a chunk is read in other units than frames. A condensed one is a single block.
func hasBlocks(chunk *entry.Chunk) bool { return chunk.Compression != nil || isCondensed(chunk) }

func blockAt(chunk *entry.Chunk, position int64) entry.Block {
	if chunk.Compression == nil {
		return entry.Block{To: chunk.Length, StoredTo: chunk.Length}
	}
	return chunk.Compression.BlockAt(position)
}

// block is one block of a chunk, and the parts that want some of it.
type block struct {
	entry.Block
	chunk *entry.Chunk
	// parts has room for the first in single.
	parts  []Part
	single [1]Part
	stored []byte
	// primer is set if it needs one, and that was cached.
	primer *codec.Primer
	// err is why it was not decoded.
	err error
}

// blocksOf returns the blocks that parts touch, in the order in which they are stored.
func blocksOf(parts []Part) (blocks []*block) {
	var spare []block // A repack has a block for each record, so they are allocated together.
	for i, p := range parts {
		for position := p.Skip; hasBlocks(p.Chunk) && position < p.Skip+p.Length; spare = spare[1:] {
			if len(spare) == 0 {
				spare = make([]block, len(parts)-i)
				blocks = slices.Grow(blocks, len(spare))
			}
			b := &spare[0]
			b.Block, b.chunk, b.single[0], b.parts = blockAt(p.Chunk, position), p.Chunk, p, b.single[:]
			blocks, position = append(blocks, b), b.To
		}
	}
	slices.SortFunc(blocks, compareBlocks)
	distinct := blocks[:0]
	for _, b := range blocks {
		if last := len(distinct) - 1; last >= 0 && compareBlocks(distinct[last], b) == 0 {
			distinct[last].parts = append(distinct[last].parts, b.parts...)
		} else {
			distinct = append(distinct, b)
		}
	}
	return distinct
}

func compareBlocks(a, b *block) int {
	return cmp.Or(compareChunks(a.chunk, b.chunk), cmp.Compare(a.From, b.From))
}

func compareChunks(a, b *entry.Chunk) int {
	return cmp.Or(cmp.Compare(a.Slab, b.Slab), cmp.Compare(a.Offset, b.Offset))
}

// storedParts gives each block its share of a buffer, and returns the parts that
// fill it. Neighbours make one part, or the frame between them would be fetched twice.
func storedParts(blocks []*block, buffer []byte) (parts []Part) {
	parts, extents := make([]Part, 0, len(blocks)), make([]entry.Extent, len(blocks))
	for i, b := range blocks {
		if i == 0 || compareChunks(blocks[i-1].chunk, b.chunk) != 0 || blocks[i-1].To != b.From {
			extents[i].Skip, extents[i].Chunk = b.StoredFrom, b.chunk
			parts = append(parts, Part{&extents[i], buffer[:0]})
		}
		part := &parts[len(parts)-1]
		part.Length += b.StoredLength()
		part.Into = part.Into[:part.Length]
		b.stored, buffer = buffer[:b.StoredLength()], buffer[b.StoredLength():]
	}
	return parts
}

// A further goroutine, up to decodesAtOnce, pays for each bytesForADecoder.
const decodesAtOnce, bytesForADecoder = 4, 128 << 10

// decodeAll fills the parts of those blocks that have been fetched.
func (c *Client) decodeAll(ctx context.Context, blocks []*block, failure *ReadError) {
	ready, waiting := c.findPrimers(slices.DeleteFunc(slices.Clone(blocks), func(b *block) bool {
		return failure.missedStored(b.chunk, b.StoredFrom, b.StoredTo)
	}))
	bytes := 0
	for _, b := range ready {
		bytes += int(b.Length())
	}
	task.Each(c.rt, len(ready), min(1+bytes/bytesForADecoder, decodesAtOnce), func(i int) { ready[i].decode(ready[i].primer) })
	c.decodeWaiting(ctx, waiting)
	for _, b := range blocks {
		if b.err != nil {
			failure.add(b.chunk, b.StoredFrom, b.StoredLength(), b.err)
		}
	}
}

func (b *block) decode(primer *codec.Primer) {
	var err error
	switch {
	case b.chunk.Compression == nil:
		b.fill(b.stored)
	case primer != nil:
		err = primer.Decode(b.Block, b.stored, b.fill)
	default:
		err = codec.Decode(b.Block, b.stored, b.fill)
	}
	if err != nil {
		b.err = fmt.Errorf("slab %x, chunk at %d: %w", b.chunk.Slab, b.chunk.Offset, err)
	}
}

func (b *block) fill(plain []byte) {
	for _, p := range b.parts {
		from := max(p.Skip, b.From)
		copy(p.Into[from-p.Skip:], plain[from-b.From:])
	}
}
