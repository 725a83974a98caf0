package raftgroup

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
)

const testSalt = 0xfeed

// sampleSegment has an image and three frames of one entry each. It returns
// where each of the four ends.
func sampleSegment() (data []byte, ends []int) {
	data = binary.LittleEndian.AppendUint32([]byte(segmentMagic), segmentVersion)
	data = binary.LittleEndian.AppendUint32(data, testSalt)
	for index := uint64(1); index <= 4; index++ {
		record := &Record{Term: 1, Base: &Position{Index: 1, Term: 1}}
		if index > 1 {
			// A command may hold anything, even a frame of another segment.
			decoy := appendFrame(nil, testSalt+1, index+1, &Frame{})
			record = &Record{Term: 1, FirstIndex: index, Entries: []*Entry{{Term: 1, Data: decoy}}}
		}
		data = appendFrame(data, testSalt, index, &Frame{Records: []*Record{record}})
		ends = append(ends, len(data))
	}
	return data, ends
}

func TestEveryTornTailLeavesTheWholeFrames(t *testing.T) {
	data, ends := sampleSegment()
	for size := ends[0]; size <= len(data); size++ {
		whole, _ := slices.BinarySearch(ends, size+1)
		logs, err := replay("log", data[:size])
		if err != nil || logs[0].lastIndex() != uint64(whole) {
			t.Fatalf("cut to %d bytes: %+v, %v; want %d entries", size, logs[0], err, whole)
		}
	}
}

func TestEveryFlippedByteIsTornOrDamage(t *testing.T) {
	data, ends := sampleSegment()
	for at := range data {
		flipped := slices.Clone(data)
		flipped[at] ^= 0x10
		logs, err := replay("log", flipped)
		switch isVersion := at >= len(segmentMagic) && at < len(segmentMagic)+4; {
		case at >= ends[2]:
			if err != nil || logs[0].lastIndex() != 3 {
				t.Errorf("byte %d, in the last frame: %+v, %v", at, logs[0], err)
			}
		case err == nil || errors.As(err, new(*DamagedLogError)) == isVersion:
			t.Errorf("byte %d: %v", at, err)
		}
	}
}

func TestMissingFrameIsDamage(t *testing.T) {
	data, ends := sampleSegment()
	if _, err := replay("log", slices.Delete(data, ends[1], ends[2])); !errors.As(err, new(*DamagedLogError)) {
		t.Fatal(err)
	}
}

func FuzzReplay(f *testing.F) {
	data, _ := sampleSegment()
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = replay("log", data) })
}

// FuzzReplayFrame goes where no mutation of a file gets: behind a good checksum.
func FuzzReplayFrame(f *testing.F) {
	f.Add(rpc.Marshal(&Frame{Records: []*Record{
		{Base: &Position{Index: 5, Term: 2}, FirstIndex: 6, Entries: []*Entry{{Term: 2}, {Term: 3}}},
		{Commit: 6, FirstIndex: 7, Entries: []*Entry{{Term: 4}}},
	}}), uint64(6), uint64(2))
	f.Fuzz(func(t *testing.T, body []byte, index, term uint64) {
		logs := map[uint32]*replicaLog{}
		if !replayFrame(logs, body) {
			return
		}
		for group, log := range logs {
			log.reconcile(&State{Index: index, Term: term})
			var copied replicaLog
			if !copied.add(log.checkpoint(group, index)) || copied.lastIndex() != log.lastIndex() || copied.baseIndex != index {
				t.Fatalf("the image of %+v gave %+v", log, copied)
			}
		}
	})
}

func TestWhatAFileHeldBeforeIsATornTail(t *testing.T) {
	old, ends := sampleSegment()
	data := binary.LittleEndian.AppendUint32(slices.Clone(old[:segmentHeaderBytes-4]), testSalt+2)
	data = appendFrame(data, testSalt+2, 1, &Frame{Records: []*Record{{Term: 1, Base: &Position{Index: 1, Term: 1}}}})
	if len(data) != ends[0] {
		t.Fatal("the old second frame does not follow the new first")
	}
	if logs, err := replay("log", append(data, old[ends[0]:]...)); err != nil || logs[0].lastIndex() != 1 {
		t.Fatalf("%+v, %v", logs[0], err)
	}
}
