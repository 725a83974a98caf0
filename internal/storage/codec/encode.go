// Package codec compresses chunks. It cuts one into blocks, each a zstd frame or
// the bytes as they are, so that a read fetches and decodes only the blocks that
// it needs. journal/compression.md has the numbers behind its constants.
//
// A staged record is too short for zstd to do well. So it is compressed against a primer (primer.go, press.go).
package codec

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/base/entry"
)

const (
	// MaxBlockBytes bounds what is decoded for the sake of one byte.
	MaxBlockBytes = 1 << 20
	// MaxStoredBlockBytes bounds what is fetched for it. Blocks shrink until they fit.
	MaxStoredBlockBytes = 144 << 10
	// leastBlockBytes always fits.
	leastBlockBytes = 128 << 10

	// A sample is a few slices from all over a block. Blocks that are not much longer are simply tried.
	sampleSlices, sliceBytes = 4, 2 << 10
	leastSampledBytes        = 8 * sampleSlices * sliceBytes
)

// effort is how hard a tier's bytes are pressed.
type effort struct {
	encoders   *sync.Pool
	blockBytes int
	// leastChunkBytes is the length from which a chunk is worth trying.
	leastChunkBytes int
}

// Hot bytes may be rewritten a few more times, and read often. Cold ones just lie there.
var (
	hot  = effort{newEncoders(zstd.SpeedFastest), 256 << 10, 512}
	cold = effort{newEncoders(zstd.SpeedBetterCompression), MaxBlockBytes, 256}
)

type encoder struct {
	zstd   *zstd.Encoder
	output []byte
}

func newEncoders(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		// The options are valid. The slab's frames have checksums, so these need none.
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(MaxBlockBytes), zstd.WithEncoderCRC(false))
		return &encoder{zstd: z}
	}}
}

func (e effort) compress(plain []byte) []byte {
	encoder := e.encoders.Get().(*encoder)
	defer e.encoders.Put(encoder)
	encoder.output = encoder.zstd.EncodeAll(plain, encoder.output[:0])
	if !pays(len(encoder.output), len(plain)) {
		return nil
	}
	return slices.Clone(encoder.output)
}

// frame is compress for bytes that must be a frame, whatever that saves.
func (e effort) frame(plain []byte) []byte {
	encoder := e.encoders.Get().(*encoder)
	defer e.encoders.Put(encoder)
	return encoder.zstd.EncodeAll(plain, nil)
}

// pays reports whether a saving is worth decoding at every read.
func pays(stored, plain int) bool { return stored < plain-plain/8 }

// Promising reports whether a sample of the bytes compresses. It takes microseconds.
func Promising(plain []byte) bool {
	if len(plain) < leastSampledBytes {
		return hot.compress(plain) != nil
	}
	sample := make([]byte, 0, sampleSlices*sliceBytes)
	for i := range sampleSlices {
		sample = append(sample, plain[(2*i+1)*len(plain)/(2*sampleSlices):][:sliceBytes]...)
	}
	return hot.compress(sample) != nil
}

// Encode returns what to store for a chunk of a tier, and its blocks. Where
// compression does not pay, that is the plain bytes themselves, and no blocks.
func Encode(plain []byte, tier entry.Tier) (stored []byte, blocks *entry.Compression) {
	return encode(plain, tier, func(block []byte) int { return len(block) })
}

// EncodeLines is Encode with blocks that end with a line if one is near, so that a search can read the lines of one block alone.
func EncodeLines(plain []byte, tier entry.Tier) (stored []byte, blocks *entry.Compression) {
	return encode(plain, tier, func(block []byte) int {
		near := len(block) - len(block)/16
		if newline := bytes.LastIndexByte(block[near:], '\n'); newline >= 0 {
			return near + newline + 1
		}
		return len(block)
	})
}

// encode asks keep how much it is to take of each block that is not the last.
func encode(plain []byte, tier entry.Tier, keep func(block []byte) int) (stored []byte, blocks *entry.Compression) {
	e := hot
	if tier == entry.Tier_TIER_COLD {
		e = cold
	}
	if len(plain) < e.leastChunkBytes {
		return plain, nil
	}
	var out output
	for compressing := false; out.plainBytes < len(plain); {
		block := plain[out.plainBytes:min(out.plainBytes+e.blockBytes, len(plain))]
		if out.plainBytes+len(block) < len(plain) {
			block = block[:keep(block)]
		}
		var frame []byte
		if compressing || len(block) < leastSampledBytes || Promising(block) {
			frame = e.compress(block)
		}
		switch compressing = frame != nil; {
		case frame == nil:
			for part := range slices.Chunk(block, leastBlockBytes) {
				out.add(len(part), part)
			}
		case len(frame) > MaxStoredBlockBytes:
			e.blockBytes /= 2
		default:
			out.add(len(block), frame)
		}
	}
	if !pays(out.storedBytes, len(plain)) {
		return plain, nil
	}
	return slices.Concat(out.stored...), &entry.Compression{PlainEnds: out.plainEnds, StoredEnds: out.storedEnds}
}

// output gathers a chunk's blocks, without copying any until all are known.
type output struct {
	stored                  [][]byte
	plainBytes, storedBytes int
	plainEnds, storedEnds   []uint32
}

func (o *output) add(plainBytes int, stored []byte) {
	o.stored, o.plainBytes, o.storedBytes = append(o.stored, stored), o.plainBytes+plainBytes, o.storedBytes+len(stored)
	o.plainEnds, o.storedEnds = append(o.plainEnds, uint32(o.plainBytes)), append(o.storedEnds, uint32(o.storedBytes))
}
