package repack

import (
	"bytes"
	"encoding/binary"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/storage/codec"
)

// indexEdition is the newest that all gateways can use.
func (r *Repacker) indexEdition() uint32 {
	if r.meta.Roster().Allows(protocol.SecondIndexEdition) {
		return lineindex.Edition
	}
	return 0
}

// lacksIndex is true once of each extent of an indexed file, if that is worth a rewrite.
func (w Window) lacksIndex(x *entry.Extent) bool {
	return w.Indexed && (x.Chunk.Lines == nil || x.Chunk.Lines.Edition < w.IndexEdition) && x.Length >= lineindex.LeastBytes
}

// parts cuts a swap's bytes into equal parts of at most some length, so that a long range leaves no small extent.
// Those of an indexed file end with a line if one is near, as a search then needs no look at what follows them.
func (s *swap) parts(longest int) (parts [][]byte) {
	count := (len(s.data) + longest - 1) / longest
	for rest, length := s.data, (len(s.data)+count-1)/count; len(rest) > 0; count-- {
		end := min(length, len(rest))
		if s.indexed && count > 1 {
			end = (len(rest) + count - 1) / count
			if line := bytes.LastIndexByte(rest[:end], '\n') + 1; line > end-end/16 && len(rest)-line <= (count-1)*longest {
				end = line
			}
		} else if s.indexed {
			end = len(rest)
		}
		parts, rest = append(parts, rest[:end:end]), rest[end:]
	}
	return parts
}

func (o *output) compress() (stored []byte, blocks *entry.Compression) {
	if o.swap.indexed {
		return codec.EncodeLines(o.plain, o.swap.tier)
	}
	return codec.Encode(o.plain, o.swap.tier)
}

// drawKey must not be left to the goroutines that encode, or a simulation's keys would depend on their order.
func (o *output) drawKey(random func() uint64) {
	if o.swap.indexed && len(o.plain) >= lineindex.LeastBytes {
		o.key = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random()), random())
	}
}

// indexLines puts an index behind the output's bytes, in a part of what compression has saved. What does not compress is no text.
func (o *output) indexLines() {
	switch {
	case o.key == nil:
	case o.blocks == nil:
		o.lines = &entry.ChunkLines{Edition: o.swap.indexEdition}
	default:
		var index []byte
		index, o.lines = lineindex.OfChunk(o.swap.indexEdition, o.plain, o.blocks.PlainEnds, len(o.stored), [lineindex.KeyBytes]byte(o.key))
		o.stored = append(o.stored, index...)
	}
}
