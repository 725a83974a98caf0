package slab

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"fernhill.example/quarry/internal/base/entry"
)

// A striped slab is erasure coded: each chunk is a Reed-Solomon code word of its own. It is cut
// into equal fragments, the last padded with zeros, and parity fragments follow:
//
//	copy 0:  | a0 |   b0   |c0|
//	copy 1:  | a1 |   b1   |c1|     a, b and c are chunks
//	...
//	copy 8:  | a8 |   b8   |c8|
//
// A fragment is framed like any chunk, and lies at the same offset in every copy.
// So all copies have one shape, and no parity covers two chunks: sealing, cutting
// and punching a copy cannot make another chunk's parity stale.

// Salt is what the checksums of a copy's frames take for the slab's id. A
// fragment's differs from the others', so that it fails in their place.
func (id ID) Salt() uint64 { return salt(id.Slab, entry.FragmentOf(id.Copy)) }

func salt(slabID uint64, fragment int) uint64 {
	const unusedFrom = 60
	return slabID ^ uint64(fragment+1)<<unusedFrom
}

// ErasureCoder makes and rebuilds fragments. It is safe for concurrent use.
type ErasureCoder struct {
	encoders [entry.WidestCode + 1]reedsolomon.Encoder
}

// NewErasureCoder returns an ErasureCoder for all codes. It starts no goroutines.
func NewErasureCoder() *ErasureCoder {
	c := &ErasureCoder{}
	for code := entry.Code_CODE_4_2; code <= entry.WidestCode; code++ {
		// This fails only for counts that no code has.
		c.encoders[code], _ = reedsolomon.New(code.Needed(), code.FailuresTolerated(), reedsolomon.WithMaxGoroutines(1))
	}
	return c
}

// Stripe is the coding of one slab.
type Stripe struct {
	code    entry.Code
	slabID  uint64
	encoder reedsolomon.Encoder
}

// Stripe returns the coding of a slab whose code is a striped one.
func (c *ErasureCoder) Stripe(code entry.Code, slabID uint64) Stripe {
	return Stripe{code, slabID, c.encoders[code]}
}

// AppendChunk appends to each copy the frames of its fragment of a chunk that
// begins at offset. It decodes them again, and fails if that is not the payload.
func (s Stripe) AppendChunk(copies [][]byte, offset int64, payload []byte) error {
	share, stored := s.code.Share(int64(len(payload))), StoredLength(s.code.Share(int64(len(payload))))
	cells, made := make([][]byte, len(copies)), make([][]byte, len(copies))
	for from := int64(0); from < share; from += FramePayloadBytes {
		length := min(FramePayloadBytes, share-from)
		for i := range copies {
			start := len(copies[i])
			copies[i] = slices.Grow(copies[i], int(stored-StoredLength(from)))[:start+FrameHeaderBytes+int(length)]
			made[i], cells[i] = copies[i][start:], copies[i][start+FrameHeaderBytes:]
			if i < s.code.Needed() {
				clear(cells[i][copy(cells[i], s.cell(payload, i, from)):])
			}
		}
		if err := s.encoder.Encode(cells); err != nil {
			return fmt.Errorf("encode a chunk: %w", err)
		}
		for i := range made {
			putHeader(made[i], salt(s.slabID, i), offset+StoredLength(from))
		}
	}
	for i := range made {
		made[i] = copies[i][len(copies[i])-int(stored):]
	}
	return s.check(made, offset, payload)
}

// cell returns the part of a chunk that one frame of a data fragment holds.
func (s Stripe) cell(payload []byte, fragment int, from int64) []byte {
	length := int64(len(payload))
	share := s.code.Share(length)
	start := int64(fragment) * share
	return payload[min(start+from, length):min(start+min(from+FramePayloadBytes, share), length)]
}

// check reads a chunk's frames as a reader would: first with every copy at hand,
// then without as many as may be lost, which takes all of the parity.
func (s Stripe) check(copies [][]byte, offset int64, payload []byte) error {
	cells, rebuilt := make([][]byte, len(copies)), make([][]byte, s.code.FailuresTolerated())
	for from := int64(0); from < s.code.Share(int64(len(payload))); from += FramePayloadBytes {
		at := StoredLength(from)
		agrees := func() bool {
			for i := range s.code.Needed() {
				if !bytes.HasPrefix(cells[i], s.cell(payload, i, from)) {
					return false
				}
			}
			return true
		}
		for i := range cells {
			cells[i] = s.Payload(i, offset+at, copies[i][at:])
		}
		sound := agrees()
		for i := range rebuilt {
			cells[i] = rebuilt[i][:0]
		}
		if !sound || s.encoder.ReconstructData(cells) != nil || !agrees() {
			return fmt.Errorf("a chunk did not decode to what was encoded: %w", damagedAt(s.slabID, offset+at))
		}
		copy(rebuilt, cells)
	}
	return nil
}
