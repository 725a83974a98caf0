package slab

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func noise(length int64) []byte {
	payload := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(payload)
	return payload
}

// Disks outlive programs, so the format is spelled out here a second time.
func TestFormatIsStable(t *testing.T) {
	summed, _ := hex.DecodeString("0700000000000000" + "0001000000000000" + "0200000000000000" + "6869")
	want := binary.LittleEndian.AppendUint32([]byte{2, 0, 0, 0}, crc32.Checksum(summed, crc32.MakeTable(crc32.Castagnoli)))
	if got := AppendChunk(nil, 7, 256, []byte("hi")); !bytes.Equal(got, append(want, "hi"...)) {
		t.Errorf("the frame is %x", got)
	}
}

func TestAnyRangeOfAChunkDecodes(t *testing.T) {
	nearBorder := func(t *rapid.T, name string, limit int64) int64 {
		border := rapid.Int64Range(0, 4).Draw(t, name+" frames") * FramePayloadBytes
		return min(max(border+rapid.Int64Range(-300, 300).Draw(t, name), 0), limit)
	}
	rapid.Check(t, func(t *rapid.T) {
		payload := noise(nearBorder(t, "size", MaxLength))
		size, chunkOffset := int64(len(payload)), rapid.Int64Range(0, 99).Draw(t, "offset")
		from := nearBorder(t, "from", size)
		length := nearBorder(t, "length", size-from)
		stored := AppendChunk(make([]byte, chunkOffset), 7, chunkOffset, payload)
		if int64(len(stored)) != chunkOffset+StoredLength(size) {
			t.Fatalf("%d bytes were stored as %d", size, len(stored))
		}
		offset, storedLength, skip := Locate(chunkOffset, size, from, length)
		got := make([]byte, length)
		if err := Decode(got, 7, offset, stored[offset:offset+storedLength], skip); err != nil || !bytes.Equal(got, payload[from:from+length]) {
			t.Fatalf("wrong bytes; error %v", err)
		}
		if skip >= FramePayloadBytes || storedLength >= StoredLength(skip+length)+fullFrameBytes {
			t.Fatalf("%d stored bytes include a frame that is not needed", storedLength)
		}
	})
}

func TestDecodeFindsAllDamage(t *testing.T) {
	frames := AppendChunk(AppendChunk(nil, 7, 100, noise(20)), 7, 128, noise(30))
	damaged := func(what string, length int, slabID uint64, offset int64, frames []byte) {
		if err := Decode(make([]byte, length), slabID, offset, frames, 0); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	damaged("another slab", 50, 8, 100, frames)
	damaged("another offset", 50, 7, 101, frames)
	damaged("zeros", 0, 0, 0, make([]byte, FrameHeaderBytes))
	for length := range frames {
		damaged("a cut", 50, 7, 100, frames[:length])
	}
	for bit := range 8 * len(frames) {
		rotten := slices.Clone(frames)
		rotten[bit/8] ^= 1 << (bit % 8)
		damaged("a flipped bit, wanted or not", 1, 7, 100, rotten)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendChunk(nil, 7, 0, noise(40)), uint16(30), uint16(10))
	f.Add(AppendChunk(AppendChunk(nil, 7, 0, noise(1)), 7, 9, noise(2)), uint16(3), uint16(0))
	f.Add(make([]byte, 32), uint16(0), uint16(0))
	f.Fuzz(func(t *testing.T, frames []byte, length, skip uint16) {
		sound := SoundPrefix(7, 0, frames)
		var payload, again []byte
		for rest := sound; len(rest) > 0; rest = rest[FrameLength(rest):] {
			part := rest[FrameHeaderBytes:FrameLength(rest)]
			payload, again = append(payload, part...), AppendChunk(again, 7, int64(len(again)), part)
		}
		if !bytes.Equal(again, sound) {
			t.Fatal("bytes that no writer makes passed as sound")
		}
		payload = payload[min(int(skip), len(payload)):]
		got := make([]byte, length)
		err := Decode(got, 7, 0, frames, int64(skip))
		if decodable := len(sound) == len(frames) && len(got) <= len(payload); decodable != (err == nil) {
			t.Fatalf("decodable is %v, and the error %v", decodable, err)
		}
		if err == nil && !bytes.HasPrefix(payload, got) {
			t.Fatal("wrong bytes")
		}
	})
}

func BenchmarkFrames(b *testing.B) {
	for name, length := range map[string]int64{"256B": 256, "1MiB": 1 << 20} {
		payload := noise(length)
		frames := AppendChunk(nil, 7, 0, payload)
		b.Run("encode/"+name, func(b *testing.B) {
			b.SetBytes(length)
			for b.Loop() {
				AppendChunk(frames[:0], 7, 0, payload)
			}
		})
		b.Run("decode/"+name, func(b *testing.B) {
			b.SetBytes(length)
			for b.Loop() {
				if err := Decode(payload, 7, 0, frames, 0); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
