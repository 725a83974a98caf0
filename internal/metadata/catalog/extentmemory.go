package catalog

import (
	"sync"

	"fernhill.example/quarry/internal/base/entry"
)

// decodedExtent is the memory of one extent, with room for the MACs of a small chunk.
type decodedExtent struct {
	extent entry.Extent
	chunk  entry.Chunk
	macs   [16]byte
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
