package primed

import (
	"encoding/binary"
	"slices"
)

const pieceBytes = 128

// Distill returns a sample of some records. Each piece of it is the one with most common strings that no
// earlier piece has, so any beginning of it is a good sample too.
func Distill(records [][]byte) (sample []byte) {
	var pieces [][]byte
	var seen [1 << 16]uint8
	each := func(piece []byte, visit func(count *uint8)) {
		for ; len(piece) >= 8; piece = piece[1:] {
			visit(&seen[hash(binary.LittleEndian.Uint64(piece))>>48])
		}
	}
	for _, record := range records {
		pieces = slices.AppendSeq(pieces, slices.Chunk(record, pieceBytes))
		each(record, func(count *uint8) { *count = min(*count, 254) + 1 })
	}
	worthOf := func(piece []byte) (worth int) {
		each(piece, func(count *uint8) { worth += int(max(*count, 1) - 1) })
		return worth
	}
	// A piece's worth only falls, so it is counted again only when it seems the best.
	worths := make([]int, len(pieces))
	for i, piece := range pieces {
		worths[i] = worthOf(piece)
	}
	for len(pieces) > 0 && len(sample) < MostSampleBytes {
		best := slices.Index(worths, slices.Max(worths))
		if now := worthOf(pieces[best]); now < worths[best] {
			worths[best] = now
		} else if now == 0 {
			break
		} else {
			sample = append(sample, pieces[best]...)
			each(pieces[best], func(count *uint8) { *count = 0 })
		}
	}
	return sample
}
