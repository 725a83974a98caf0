package lineindex

import "fernhill.example/quarry/internal/base/entry"

// An index may add one part in storedShare to a chunk's stored bytes. A repetitive log compresses far better than its words
// do, and so it may also take one part in plainShare of the text, and leastRoom. With less room than it wants, it rules out less.
const storedShare, plainShare, leastRoom = 4, 32, 2 << 10

// OfChunk is Build for a chunk that has compressed to so many bytes, in a part of what that has saved.
// An earlier edition comes out byte for byte as its release would have built it.
func OfChunk(edition uint32, plain []byte, blockEnds []uint32, storedBytes int, sealKey [KeyBytes]byte) ([]byte, *entry.ChunkLines) {
	room := storedBytes / storedShare
	if edition == Edition {
		room = max(room, len(plain)/plainShare, leastRoom)
	}
	index, lines := build(edition, plain, blockEnds, min(room, len(plain)-storedBytes), sealKey)
	lines.Edition = edition
	return index, lines
}
