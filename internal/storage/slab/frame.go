package slab

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

const (
	// FramePayloadBytes is the payload of a full frame.
	FramePayloadBytes = 64 << 10
	// FrameHeaderBytes precede each payload.
	FrameHeaderBytes = 8

	fullFrameBytes = FrameHeaderBytes + FramePayloadBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends a CRC-32C, which starts from zero, over payload.
func Checksum(running uint32, payload []byte) uint32 {
	return crc32.Update(running, castagnoli, payload)
}

func frameChecksum(slabID uint64, offset int64, payload []byte) uint32 {
	// The seed is summed by hand because a slice handed to crc32 escapes to the heap.
	seed := ^uint32(0)
	for _, word := range [...]uint64{slabID, uint64(offset), uint64(len(payload))} {
		for range 8 {
			seed = castagnoli[byte(seed)^byte(word)] ^ seed>>8
			word >>= 8
		}
	}
	return Checksum(^seed, payload)
}

// StoredLength is how much of a slab a chunk of this length takes.
func StoredLength(length int64) int64 {
	frames := (length + FramePayloadBytes - 1) / FramePayloadBytes
	return length + frames*FrameHeaderBytes
}

// AppendChunk appends to dst the frames of a chunk that begins at offset in its slab.
func AppendChunk(dst []byte, slabID uint64, offset int64, payload []byte) []byte {
	dst = slices.Grow(dst, int(StoredLength(int64(len(payload)))))
	for part := range slices.Chunk(payload, FramePayloadBytes) {
		start := len(dst)
		dst = append(dst[:start+FrameHeaderBytes], part...)
		putHeader(dst[start:], slabID, offset)
		offset += fullFrameBytes
	}
	return dst
}

// putHeader completes a frame whose payload is in place.
func putHeader(frame []byte, slabID uint64, offset int64) {
	payload := frame[FrameHeaderBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], frameChecksum(slabID, offset, payload))
}

// Locate finds the frames that cover a chunk's payload from from to
// from+length: where they lie in the slab, and how much of their payload
// precedes the range.
func Locate(chunkOffset, chunkLength, from, length int64) (offset, storedLength, skip int64) {
	skip = from % FramePayloadBytes
	start := from - skip
	offset = chunkOffset + StoredLength(start)
	if length == 0 {
		return offset, 0, 0
	}
	end := (from + length + FramePayloadBytes - 1) / FramePayloadBytes * FramePayloadBytes
	return offset, StoredLength(min(end, chunkLength) - start), skip
}

// Decode verifies frames that lay at offset in a slab, and fills dst with their
// payload from skip on. It returns ErrDamaged if a frame is bad or dst cannot
// be filled.
func Decode(dst []byte, slabID uint64, offset int64, frames []byte, skip int64) error {
	for len(frames) > 0 {
		payload := firstPayload(slabID, offset, frames)
		if payload == nil {
			return damagedAt(slabID, offset)
		}
		skipped := min(skip, int64(len(payload)))
		skip -= skipped
		dst = dst[copy(dst, payload[skipped:]):]
		frames = frames[FrameHeaderBytes+len(payload):]
		offset += int64(FrameHeaderBytes + len(payload))
	}
	if len(dst) > 0 {
		return damagedAt(slabID, offset)
	}
	return nil
}

// SoundPrefix returns the whole, undamaged frames with which a block that lay
// at offset in a slab begins.
func SoundPrefix(slabID uint64, offset int64, block []byte) []byte {
	sound := 0
	for {
		payload := firstPayload(slabID, offset+int64(sound), block[sound:])
		if payload == nil {
			return block[:sound]
		}
		sound += FrameHeaderBytes + len(payload)
	}
}

// FrameLength is the length, header included, that a frame's header claims, or
// zero if no frame can begin so.
func FrameLength(header []byte) int64 {
	if len(header) < FrameHeaderBytes {
		return 0
	}
	length := binary.LittleEndian.Uint32(header)
	if length == 0 || length > FramePayloadBytes {
		return 0
	}
	return FrameHeaderBytes + int64(length)
}

// firstPayload returns nil unless frames begins with a whole, undamaged frame.
func firstPayload(slabID uint64, offset int64, frames []byte) []byte {
	length := FrameLength(frames)
	if length == 0 || length > int64(len(frames)) {
		return nil
	}
	payload := frames[FrameHeaderBytes:length]
	if binary.LittleEndian.Uint32(frames[4:]) != frameChecksum(slabID, offset, payload) {
		return nil
	}
	return payload
}

func damagedAt(slabID uint64, offset int64) error {
	return fmt.Errorf("slab %d, frame at %d: %w", slabID, offset, ErrDamaged)
}

// CutFrames splits whole frames at the first border that is at least length bytes in.
func CutFrames(frames []byte, length int) (first, rest []byte) {
	if len(frames) <= length {
		return frames, nil
	}
	end := 0
	for end < length {
		end += FrameHeaderBytes + int(binary.LittleEndian.Uint32(frames[end:]))
	}
	return frames[:end], frames[end:]
}
