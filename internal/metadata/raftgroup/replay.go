package raftgroup

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"fernhill.example/quarry/internal/base/disk"
)

// readLog returns each replica's log, and the number of the segment that held them.
func readLog(dir disk.Dir) (map[uint32]*replicaLog, uint64, error) {
	names, err := dir.List()
	if err != nil {
		return nil, 0, fmt.Errorf("list the Raft log: %w", err)
	}
	var newest uint64
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			newest = max(newest, number)
		}
	}
	if newest == 0 {
		return nil, 0, nil
	}
	data, err := disk.ReadFile(dir, segmentName(newest))
	if err != nil {
		return nil, 0, fmt.Errorf("read the Raft log: %w", err)
	}
	logs, err := replay(segmentName(newest), data)
	return logs, newest, err
}

// replay reads a segment. A frame is written only after the one before it is
// durable, so a crash can tear the last frame and no other.
func replay(name string, data []byte) (map[uint32]*replicaLog, error) {
	if len(data) < segmentHeaderBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) {
		return nil, &DamagedLogError{Segment: name}
	}
	if version := binary.LittleEndian.Uint32(data[len(segmentMagic):]); version != segmentVersion {
		return nil, fmt.Errorf("the Raft log %s has format %d, and this program reads format %d: run the release that wrote it",
			name, version, segmentVersion)
	}
	salt := binary.LittleEndian.Uint32(data[len(segmentMagic)+4:])
	logs := map[uint32]*replicaLog{}
	for offset, expected := segmentHeaderBytes, uint64(1); ; expected++ {
		sequence, body, ok := cutFrame(data[offset:], salt)
		if !ok && expected > 1 && !holdsFrame(data[offset:], salt) {
			return logs, nil
		}
		if ok && sequence == expected {
			if err := frameSchema().Check(body); err != nil {
				return nil, fmt.Errorf("the Raft log %s is sound at byte %d, but %w: run the release that wrote it", name, offset, err)
			}
		}
		if !ok || sequence != expected || !replayFrame(logs, body) {
			return nil, &DamagedLogError{Segment: name, Offset: offset}
		}
		offset += frameHeaderBytes + len(body)
	}
}

func replayFrame(logs map[uint32]*replicaLog, body []byte) bool {
	var frame Frame
	if frame.UnmarshalVT(body) != nil {
		return false
	}
	for _, record := range frame.Records {
		if logs[record.Group] == nil {
			logs[record.Group] = &replicaLog{}
		}
		if !logs[record.Group].add(record) {
			return false
		}
	}
	return true
}
