package wal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A frame is a header and a payload, its body. The header, little-endian, is:
//
//	checksum of the rest of the header (4), sequence number (8),
//	length of the body (4), checksum of the body (4)
//
// Both checksums start from the segment's random salt, so that nothing inside
// a payload can pass for a frame.
const frameHeaderBytes = 20

func checksum(salt uint32, data []byte) uint32 {
	return crc32.Update(salt, crc32.MakeTable(crc32.Castagnoli), data)
}

// Fingerprint stands for all the frames of a segment so far. That of none is zero.
type Fingerprint uint64

func (f Fingerprint) with(body []byte) Fingerprint {
	var digest xxhash.Digest
	digest.ResetWithSeed(uint64(f))
	_, _ = digest.Write(body) // It has no way to fail.
	return Fingerprint(digest.Sum64())
}

func appendFrame(buffer []byte, salt uint32, sequence uint64, payload Payload) []byte {
	start, size := len(buffer), frameHeaderBytes+payload.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	header, body := buffer[start:start+frameHeaderBytes], buffer[start+frameHeaderBytes:]
	if _, err := payload.MarshalToSizedBufferVT(body); err != nil {
		panic(err) // Generated marshalling has no way to fail.
	}
	binary.LittleEndian.PutUint64(header[4:], sequence)
	binary.LittleEndian.PutUint32(header[12:], uint32(len(body)))
	binary.LittleEndian.PutUint32(header[16:], checksum(salt, body))
	binary.LittleEndian.PutUint32(header, checksum(salt, header[4:]))
	return buffer
}

// cutFrame returns the frame at the start of data, if a whole one is there.
func cutFrame(data []byte, salt uint32) (sequence uint64, body []byte, ok bool) {
	if len(data) < frameHeaderBytes {
		return 0, nil, false
	}
	header, rest := data[:frameHeaderBytes], data[frameHeaderBytes:]
	sequence, length := binary.LittleEndian.Uint64(header[4:]), binary.LittleEndian.Uint32(header[12:])
	if sequence == 0 || int64(length) > int64(len(rest)) || binary.LittleEndian.Uint32(header) != checksum(salt, header[4:]) {
		return 0, nil, false
	}
	body = rest[:length]
	return sequence, body, binary.LittleEndian.Uint32(header[16:]) == checksum(salt, body)
}

// holdsFrame reports whether a whole frame starts anywhere in data.
func holdsFrame(data []byte, salt uint32) bool {
	for offset := range data {
		if _, _, ok := cutFrame(data[offset:], salt); ok {
			return true
		}
	}
	return false
}
