package catalog

import "fernhill.example/quarry/internal/base/entry"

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
