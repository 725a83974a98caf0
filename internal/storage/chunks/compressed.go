package chunks

import (
	"cmp"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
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
	chunk  *entry.Chunk
	parts  []Part
	stored []byte
}

// blocksOf returns the blocks that parts touch, in the order in which they are stored.
func blocksOf(parts []Part) (blocks []*block) {
	for _, p := range parts {
		for position := p.Skip; hasBlocks(p.Chunk) && position < p.Skip+p.Length; {
			b := &block{Block: blockAt(p.Chunk, position), chunk: p.Chunk, parts: []Part{p}}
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
	for i, b := range blocks {
		if i == 0 || compareChunks(blocks[i-1].chunk, b.chunk) != 0 || blocks[i-1].To != b.From {
			parts = append(parts, Part{&entry.Extent{Skip: b.StoredFrom, Chunk: b.chunk}, buffer[:0]})
		}
		part := &parts[len(parts)-1]
		part.Length += b.StoredLength()
		part.Into = part.Into[:part.Length]
		b.stored, buffer = buffer[:b.StoredLength()], buffer[b.StoredLength():]
	}
	return parts
}

func (b *block) decode() error {
	fill := func(plain []byte) {
		for _, p := range b.parts {
			from := max(p.Skip, b.From)
			copy(p.Into[from-p.Skip:], plain[from-b.From:])
		}
	}
	if b.chunk.Compression == nil {
		fill(b.stored)
	} else if err := codec.Decode(b.Block, b.stored, fill); err != nil {
		return fmt.Errorf("slab %x, chunk at %d: %w", b.chunk.Slab, b.chunk.Offset, err)
	}
	return nil
}
