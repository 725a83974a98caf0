package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/disk"
)

// ErrMalformed is how the caller of Open says that no program could have written a payload.
var ErrMalformed = errors.New("the payload is malformed")

// DamagedError means that the log has lost something from its middle, which
// no crash can cause.
type DamagedError struct {
	Segment string
	Offset  int
}

func (e *DamagedError) Error() string {
	return fmt.Sprintf("the Raft log is damaged at byte %d of %s: if the other metadata nodes are healthy, "+
		"empty this node's data directory and start it again, and it will copy their state", e.Offset, e.Segment)
}

// replayNewest replays the newest segment, and returns its number, or zero if there is none.
func replayNewest(dir disk.Dir, replay func(payload []byte) error) (newest uint64, err error) {
	names, err := dir.List()
	if err != nil {
		return 0, fmt.Errorf("list the Raft log: %w", err)
	}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			newest = max(newest, number)
		}
	}
	if newest == 0 {
		return 0, nil
	}
	data, err := disk.ReadFile(dir, segmentName(newest))
	if err != nil {
		return 0, fmt.Errorf("read the Raft log: %w", err)
	}
	return newest, replaySegment(segmentName(newest), data, replay)
}

// replaySegment goes through a segment's frames. A frame is written only after the one
// before it is durable, so a crash can tear the last frame and no other.
func replaySegment(name string, data []byte, replay func(payload []byte) error) error {
	if len(data) < segmentHeaderBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) {
		return &DamagedError{Segment: name}
	}
	if version := binary.LittleEndian.Uint32(data[len(segmentMagic):]); version != segmentVersion {
		return fmt.Errorf("the Raft log %s has format %d, and this program reads format %d: run the release that wrote it",
			name, version, segmentVersion)
	}
	salt := binary.LittleEndian.Uint32(data[len(segmentMagic)+4:])
	for offset, expected := segmentHeaderBytes, uint64(1); ; expected++ {
		sequence, payload, ok := cutFrame(data[offset:], salt)
		if !ok && expected > 1 && !holdsFrame(data[offset:], salt) {
			return nil
		}
		if !ok || sequence != expected {
			return &DamagedError{Segment: name, Offset: offset}
		}
		if err := replay(payload); errors.Is(err, ErrMalformed) {
			return &DamagedError{Segment: name, Offset: offset}
		} else if err != nil {
			return fmt.Errorf("the Raft log %s is sound at byte %d, but %w: run the release that wrote it", name, offset, err)
		}
		offset += frameHeaderBytes + len(payload)
	}
}
