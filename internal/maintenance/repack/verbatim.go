package repack

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/chunks"
)

// Nothing in a chunk's stored bytes depends on its place. So a chunk that lives whole is moved as it is, with its
// indexes, and nothing is decompressed. The read checks its MACs and its checksum.

// mayBeVerbatim reports whether a swap of one extent would make the same chunk again.
func (s *swap) mayBeVerbatim(longestChunk int64) bool {
	x := s.extents[0]
	whole := x.Skip == 0 && x.Length == x.Chunk.PlainLength() && len(x.Times) == 0
	return whole && !x.Chunk.Staged && !x.Chunk.Compressible && x.Chunk.Cold == (s.tier == entry.Tier_TIER_COLD) && x.Chunk.Length <= longestChunk
}

func (s *swap) readLength() int64 {
	if s.verbatim {
		return s.extents[0].Chunk.Length
	}
	return s.extents.Length()
}

func (s *swap) storedPart() chunks.Part {
	stored := s.extents[0].Chunk.CloneVT()
	stored.Compression, stored.Times, stored.Lines = nil, nil, nil
	return chunks.Part{Extent: &entry.Extent{Chunk: stored, Length: stored.Length}, Into: s.data}
}

func (s *swap) storedOutput() *output {
	chunk := s.extents[0].Chunk
	return &output{swap: s, stored: s.data, blocks: chunk.Compression, times: chunk.Times, lines: chunk.Lines}
}
