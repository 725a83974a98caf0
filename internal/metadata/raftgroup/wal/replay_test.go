package wal

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

const testSalt = 0xfeed

// text is a Payload.
type text string

func (t text) SizeVT() int                                       { return len(t) }
func (t text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }

// sampleSegment has a checkpoint and three more frames. It returns their payloads, and where each ends.
func sampleSegment() (data []byte, payloads []text, ends []int) {
	data = binary.LittleEndian.AppendUint32([]byte(segmentMagic), segmentVersion)
	data = binary.LittleEndian.AppendUint32(data, testSalt)
	for sequence := uint64(1); sequence <= 4; sequence++ {
		payload := text("checkpoint")
		if sequence > 1 {
			// A payload may hold anything, even a frame of another segment.
			payload = text(appendFrame(nil, testSalt+1, sequence+1, text("")))
		}
		data = appendFrame(data, testSalt, sequence, payload)
		payloads, ends = append(payloads, payload), append(ends, len(data))
	}
	return data, payloads, ends
}

func replayAll(data []byte) (payloads []text, err error) {
	err = replaySegment("log", data, func(payload []byte) error {
		payloads = append(payloads, text(payload))
		return nil
	})
	return payloads, err
}

func TestEveryTornTailLeavesTheWholeFrames(t *testing.T) {
	data, payloads, ends := sampleSegment()
	for size := ends[0]; size <= len(data); size++ {
		whole, _ := slices.BinarySearch(ends, size+1)
		if got, err := replayAll(data[:size]); err != nil || !slices.Equal(got, payloads[:whole]) {
			t.Fatalf("cut to %d bytes: %q, %v; want %d frames", size, got, err, whole)
		}
	}
}

func TestEveryFlippedByteIsTornOrDamage(t *testing.T) {
	data, payloads, ends := sampleSegment()
	for at := range data {
		flipped := slices.Clone(data)
		flipped[at] ^= 0x10
		got, err := replayAll(flipped)
		switch isVersion := at >= len(segmentMagic) && at < len(segmentMagic)+4; {
		case at >= ends[2]:
			if err != nil || !slices.Equal(got, payloads[:3]) {
				t.Errorf("byte %d, in the last frame: %q, %v", at, got, err)
			}
		case err == nil || errors.As(err, new(*DamagedError)) == isVersion:
			t.Errorf("byte %d: %v", at, err)
		}
	}
}

func TestMissingFrameIsDamage(t *testing.T) {
	data, _, ends := sampleSegment()
	if _, err := replayAll(slices.Delete(data, ends[1], ends[2])); !errors.As(err, new(*DamagedError)) {
		t.Fatal(err)
	}
}

func TestWhatAFileHeldBeforeIsATornTail(t *testing.T) {
	old, payloads, ends := sampleSegment()
	data := binary.LittleEndian.AppendUint32(slices.Clone(old[:segmentHeaderBytes-4]), testSalt+2)
	data = appendFrame(data, testSalt+2, 1, payloads[0])
	if len(data) != ends[0] {
		t.Fatal("the old second frame does not follow the new first")
	}
	if got, err := replayAll(append(data, old[ends[0]:]...)); err != nil || !slices.Equal(got, payloads[:1]) {
		t.Fatalf("%q, %v", got, err)
	}
}

func TestOnlyAMalformedPayloadIsDamage(t *testing.T) {
	data, _, _ := sampleSegment()
	if err := replaySegment("log", data, func([]byte) error { return ErrMalformed }); !errors.As(err, new(*DamagedError)) {
		t.Errorf("a malformed payload gave %v", err)
	}
	newer := errors.New("a newer program wrote it")
	if err := replaySegment("log", data, func([]byte) error { return newer }); !errors.Is(err, newer) {
		t.Errorf("a payload that is not understood gave %v", err)
	}
}

func FuzzReplay(f *testing.F) {
	data, _, _ := sampleSegment()
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = replayAll(data) })
}
