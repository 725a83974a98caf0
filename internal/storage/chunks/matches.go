package chunks

import (
	"bytes"
	"encoding/binary"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/slab"
)

// Matches reports whether some bytes, first written at some times, are those of a chunk. It needs no store: it makes the
// stored bytes anew, and checks them against the record. So it is false of what this program would not
// store in the same way, such as a record that was compressed against a primer.
func Matches(chunk *entry.Chunk, plain []byte, times timeindex.Index) bool {
	if int64(len(plain)) != chunk.PlainLength() {
		return false
	}
	for _, tier := range []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD} {
		for _, encode := range []func([]byte, entry.Tier) ([]byte, *entry.Compression){codec.Encode, codec.EncodeLines} {
			if chunk.Compression == nil {
				return isRecorded(chunk, withIndexes(chunk, plain, plain, times))
			} else if data, blocks := encode(plain, tier); blocks.EqualVT(chunk.Compression) && isRecorded(chunk, withIndexes(chunk, plain, data, times)) {
				return true
			}
		}
	}
	return false
}

// withIndexes puts those indexes behind a chunk's data that its record speaks of.
func withIndexes(chunk *entry.Chunk, plain, data []byte, times timeindex.Index) []byte {
	var lines []byte
	if key := chunk.Lines.GetKey(); len(key) == lineindex.KeyBytes {
		lines, _ = lineindex.OfChunk(chunk.Lines.Edition, plain, chunk.Compression.GetPlainEnds(), len(data), [lineindex.KeyBytes]byte(key))
	}
	if chunk.Times.GetIndexLength() == 0 {
		times = nil
	}
	return slices.Concat(data, lines, times)
}

func isRecorded(chunk *entry.Chunk, stored []byte) bool {
	if int64(len(stored)) != chunk.Length || len(chunk.Macs) < macKeyBytes || slab.Checksum(0, stored) != chunk.Checksum {
		return false
	}
	macs := appendMacs(nil, chunk, binary.LittleEndian.Uint64(chunk.Macs), stored)
	if isCondensed(chunk) {
		macs = condense(macs)
	}
	return bytes.Equal(macs, chunk.Macs)
}
