package entry

import "sort"

// A compressed chunk is a run of blocks, each of which can be decoded alone. An
// extent counts the chunk's plain bytes; the slab knows only the stored ones.

// Block is the plain bytes [From, To) of a chunk, stored at [StoredFrom, StoredTo) in it.
type Block struct{ From, To, StoredFrom, StoredTo int64 }

// Length counts the block's plain bytes.
func (b Block) Length() int64 { return b.To - b.From }

// StoredLength equals Length if the block is stored as it is, and is less otherwise.
func (b Block) StoredLength() int64 { return b.StoredTo - b.StoredFrom }

// PlainLength is how many bytes of a file the chunk can hold.
func (c *Chunk) PlainLength() int64 {
	if ends := c.Compression.GetPlainEnds(); len(ends) > 0 {
		return int64(ends[len(ends)-1])
	}
	return c.DataLength()
}

// BlockAt returns the block with the plain byte at a position, or else the last block.
func (c *Compression) BlockAt(position int64) Block {
	return c.block(sort.Search(len(c.PlainEnds)-1, func(i int) bool { return int64(c.PlainEnds[i]) > position }))
}

func (c *Compression) block(i int) Block {
	b := Block{To: int64(c.PlainEnds[i]), StoredTo: int64(c.StoredEnds[i])}
	if i > 0 {
		b.From, b.StoredFrom = int64(c.PlainEnds[i-1]), int64(c.StoredEnds[i-1])
	}
	return b
}

// Describes reports whether the blocks fill a chunk of this stored length, and none has grown.
func (c *Compression) Describes(length int64) bool {
	count := len(c.PlainEnds)
	if count == 0 || len(c.StoredEnds) != count {
		return false
	}
	for i := range count {
		if b := c.block(i); b.StoredLength() <= 0 || b.StoredLength() > b.Length() {
			return false
		}
	}
	return int64(c.StoredEnds[count-1]) == length
}

// SavedBytes is the extent's share of what compression saves in its chunk. However
// a chunk is cut, the shares add up exactly.
func (x *Extent) SavedBytes() int64 {
	if x.Chunk.Compression == nil {
		return 0
	}
	return x.Chunk.Compression.savedBefore(x.Skip+x.Length) - x.Chunk.Compression.savedBefore(x.Skip)
}

func (c *Compression) savedBefore(position int64) int64 {
	b := c.BlockAt(position)
	return b.From - b.StoredFrom + (position-b.From)*(b.Length()-b.StoredLength())/b.Length()
}

// BlockStart returns the offset in the file at which the block with this offset
// begins, within the extent. Reads that meet there decode no block twice.
func (x *Extent) BlockStart(offset int64) int64 {
	if x.Chunk.Compression == nil {
		return offset
	}
	return max(x.Chunk.Compression.BlockAt(offset-x.Offset+x.Skip).From-x.Skip, 0) + x.Offset
}
