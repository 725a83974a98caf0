package chunks

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/slab"
)

// A store can compute the checksum of any bytes that it makes up. So a chunk's record also has a random key, and a
// message authentication code (MAC) for each frame. The MACs can be short because stores see neither them nor
// the key: a forger cannot try its bytes out beforehand, and each attempt succeeds once in 2^48.
const macKeyBytes, macBytes = 8, 6

func macOf(key, content []byte) [macBytes]byte {
	var keyed [macKeyBytes + sha256.Size]byte
	sum := sha256.Sum256(content)
	copy(keyed[copy(keyed[:], key[:macKeyBytes]):], sum[:])
	sum = sha256.Sum256(keyed[:])
	return [macBytes]byte(sum[:])
}

// frameIndex numbers a chunk's frames, one data fragment after another, by a position in its stored bytes.
func frameIndex(chunk *entry.Chunk, position int64) int64 {
	share := chunk.Code.Share(chunk.Length)
	perFragment := (share + slab.FramePayloadBytes - 1) / slab.FramePayloadBytes
	return position/share*perFragment + position%share/slab.FramePayloadBytes
}

func frameCount(chunk *entry.Chunk) int64 { return frameIndex(chunk, chunk.Length-1) + 1 }

// appendMacs fills an empty slice with a key, and under it the MACs of all frames of a chunk.
func appendMacs(macs []byte, chunk *entry.Chunk, key uint64, payload []byte) []byte {
	macs = binary.LittleEndian.AppendUint64(slices.Grow(macs, int(macKeyBytes+macBytes*frameCount(chunk))), key)
	for share, from := chunk.Code.Share(chunk.Length), int64(0); from < chunk.Length; {
		to := min(from+slab.FramePayloadBytes, from-from%share+share, chunk.Length)
		mac := macOf(macs, payload[from:to])
		macs, from = append(macs, mac[:]...), to
	}
	return macs
}

// Condense leaves a chunk with one MAC for all its frames, so that its record is short. It can then only be read whole.
func Condense(chunk *entry.Chunk) {
	if len(chunk.Macs) > macKeyBytes+macBytes && !chunk.Code.Striped() && chunk.Compression == nil {
		chunk.Macs = condense(chunk.Macs)
	}
}

func condense(macs []byte) []byte {
	mac := macOf(macs, macs[macKeyBytes:])
	return append(macs[:macKeyBytes:macKeyBytes], mac[:]...)
}

func isCondensed(chunk *entry.Chunk) bool {
	return len(chunk.Macs) == macKeyBytes+macBytes && frameCount(chunk) > 1
}

// isAuthentic checks the payload of the frame that holds a position. A condensed chunk is left to matchesCommit.
func isAuthentic(chunk *entry.Chunk, position int64, payload []byte) bool {
	if isCondensed(chunk) {
		return true
	} else if isPrimer(chunk) {
		return codec.HashOfPrimer(payload) == codec.PrimerHash(chunk.Macs)
	}
	at := macKeyBytes + macBytes*frameIndex(chunk, position)
	if at+macBytes > int64(len(chunk.Macs)) {
		return false
	}
	begin := position - position%chunk.Code.Share(chunk.Length)%slab.FramePayloadBytes
	return macOf(chunk.Macs, payload[:min(int64(len(payload)), chunk.Length-begin)]) == [macBytes]byte(chunk.Macs[at:]) // A stripe's end is padded.
}

// matchesCommit checks what can be checked only of a whole chunk.
func (p Part) matchesCommit() bool {
	switch {
	case p.Length != p.Chunk.Length || isPrimer(p.Chunk):
		return true
	case isCondensed(p.Chunk):
		return bytes.Equal(condense(appendMacs(nil, p.Chunk, binary.LittleEndian.Uint64(p.Chunk.Macs), p.Into)), p.Chunk.Macs)
	default:
		return slab.Checksum(0, p.Into) == p.Chunk.Checksum
	}
}
