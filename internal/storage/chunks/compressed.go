package chunks

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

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

// blockMemory is what one read needs for its blocks. Staged records have a block each, so that would be 300 bytes of garbage for each.
type blockMemory struct {
	blocks  []block
	sorted  []*block
	extents []entry.Extent
	parts   []Part
}

var blockMemories = sync.Pool{New: func() any { return new(blockMemory) }}

func (m *blockMemory) release() {
	clear(m.blocks)
	clear(m.extents)
	clear(m.parts)
	blockMemories.Put(m)
}

// blocksOf returns the blocks that parts touch, in the order in which they are stored.
func (m *blockMemory) blocksOf(parts []Part) []*block {
	m.blocks, m.sorted = m.blocks[:0], m.sorted[:0]
	for _, p := range parts {
		for position := p.Skip; hasBlocks(p.Chunk) && position < p.Skip+p.Length; position = m.blocks[len(m.blocks)-1].To {
			m.blocks = append(m.blocks, block{Block: blockAt(p.Chunk, position), chunk: p.Chunk, single: [1]Part{p}})
		}
	}
	for i := range m.blocks {
		m.blocks[i].parts, m.sorted = m.blocks[i].single[:], append(m.sorted, &m.blocks[i])
	}
	blocks := m.sorted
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
	if order := compareChunks(a.chunk, b.chunk); order != 0 {
		return order
	}
	return cmp.Compare(a.From, b.From)
}

func compareChunks(a, b *entry.Chunk) int {
	if a.Slab != b.Slab {
		return cmp.Compare(a.Slab, b.Slab)
	}
	return cmp.Compare(a.Offset, b.Offset)
}

// storedParts gives each block its share of a buffer, and returns some plain parts and those that
// fill it. Neighbours make one part, or the frame between them would be fetched twice.
func (m *blockMemory) storedParts(plain []Part, blocks []*block, buffer []byte) []Part {
	clear(m.extents)
	clear(m.parts)
	parts := append(m.parts[:0], plain...)
	m.extents = slices.Grow(m.extents[:0], len(blocks))[:len(blocks)]
	for i, b := range blocks {
		if i == 0 || compareChunks(blocks[i-1].chunk, b.chunk) != 0 || blocks[i-1].To != b.From {
			m.extents[i].Skip, m.extents[i].Chunk = b.StoredFrom, b.chunk
			parts = append(parts, Part{&m.extents[i], buffer[:0]})
		}
		part := &parts[len(parts)-1]
		part.Length += b.StoredLength()
		part.Into = part.Into[:part.Length]
		b.stored, buffer = buffer[:b.StoredLength()], buffer[b.StoredLength():]
	}
	m.parts = parts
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
