package catalog

import (
	"sync"

	"fernhill.example/quarry/internal/base/entry"
)

// decodedExtent is the memory of one extent, with room for the MACs of a small chunk and for one compressed block.
type decodedExtent struct {
	extent entry.Extent
	chunk  entry.Chunk
	macs   [16]byte
	blocks entry.Compression
	ends   [2][2]uint32
}

func (m *decodedExtent) decode(encoded []byte) error {
	m.extent.Chunk, m.chunk.Macs, m.chunk.Compression = &m.chunk, m.macs[:0], &m.blocks
	// The generated code takes new memory for an empty list, so each begins with a number that is then cut off.
	m.blocks.PlainEnds, m.blocks.StoredEnds = m.ends[0][:1], m.ends[1][:1]
	err := m.extent.UnmarshalVT(encoded)
	if m.blocks.PlainEnds, m.blocks.StoredEnds = m.blocks.PlainEnds[1:], m.blocks.StoredEnds[1:]; len(m.blocks.PlainEnds) == 0 {
		m.chunk.Compression = nil
	}
	return err
}

// extentMemory serves one swap after another. Each append's extent is decoded by some swap, on every replica.
type extentMemory struct {
	extents [MaxPage]decodedExtent
	used    int
}

var extentMemories = sync.Pool{New: func() any { return &extentMemory{} }}

// take returns new memory if m is nil or used up.
func (m *extentMemory) take(count int) []decodedExtent {
	if m == nil || m.used+count > len(m.extents) {
		return make([]decodedExtent, count)
	}
	m.used += count
	return m.extents[m.used-count : m.used]
}

// borrowMemory is for a command that keeps none of the extents that it decodes. It must then call returnMemory.
func (t *pageTable) borrowMemory() { t.memory = extentMemories.Get().(*extentMemory) }

func (t *pageTable) returnMemory() {
	clear(t.memory.extents[:t.memory.used])
	t.memory.used = 0
	extentMemories.Put(t.memory)
	t.memory = nil
}
