package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/slab"
)

// A store keeps its points in two files, which it overwrites in turn. So a save takes one fsync, a crash tears only
// one of them, and a full disk needs no new room. Each holds a zero byte, the number of the save, the length of
// the points, the points, zeros up to the room that was reserved, and a checksum of all that.

// WitnessFile lies beside the slabs, and says which metadata they belong to.
const WitnessFile = "WITNESS"

const (
	recordHeaderBytes = 1 + 8 + 4
	// largestGroupBytes is more than a group's point and seal can take.
	largestGroupBytes = 144
)

// witnessFiles is for one caller at a time.
type witnessFiles struct {
	engine *slab.Engine
	// files has the one that is written next in front.
	files [2]witnessFile
	saves uint64
	// latest are the points in the newer file.
	latest []*timeline.Point
	// reserveBytes is the room for the points of all groups.
	reserveBytes int
}

type witnessFile struct {
	name string
	// sizeBytes never falls, as the checksum must stay at the end.
	sizeBytes int
}

// openWitnessFiles returns nil for the points if neither file is intact.
func openWitnessFiles(engine *slab.Engine) (f *witnessFiles, latest *timeline.Points, _ error) {
	f = &witnessFiles{engine: engine}
	// Format 10 replaced WitnessFile and then its copy, and kept points that had moved on since in two more files.
	names, contents := []string{WitnessFile + ".copy", WitnessFile, WitnessFile + ".0", WitnessFile + ".1"}, [][]byte(nil)
	for _, name := range names {
		content, err := engine.ReadFile(name)
		if disk.IsShortage(err) {
			return nil, nil, fmt.Errorf("read %s: %w", name, err)
		}
		contents = append(contents, content)
	}
	newest := 1
	for i := range f.files {
		f.files[i] = witnessFile{names[i], len(contents[i])}
		if points, save := decodeRecord(contents[i]); points != nil && save >= f.saves {
			latest, f.saves, newest = points, save, i
		}
	}
	if f.files = [2]witnessFile{f.files[1-newest], f.files[newest]}; f.saves == 0 {
		for _, content := range contents[len(f.files):] {
			addRecentOfFormat10(latest, content)
		}
	}
	f.latest = latest.GetPoints()
	return f, latest, nil
}

// decodeRecord returns nil unless a file is intact. One of format 10 has only the points and their checksum.
func decodeRecord(content []byte) (_ *timeline.Points, save uint64) {
	encoded, intact := disk.CutChecksum(content)
	if intact && len(encoded) >= recordHeaderBytes && encoded[0] == 0 {
		length := int(binary.LittleEndian.Uint32(encoded[9:]))
		save, encoded = binary.LittleEndian.Uint64(encoded[1:]), encoded[recordHeaderBytes:min(recordHeaderBytes+length, len(encoded))]
	}
	if points := (&timeline.Points{}); intact && points.UnmarshalVT(encoded) == nil {
		return points, save
	}
	return nil, 0
}

// addRecentOfFormat10 takes a file that starts with a length, and a record of so many bytes.
func addRecentOfFormat10(to *timeline.Points, content []byte) {
	length, lengthBytes := binary.Uvarint(content)
	if lengthBytes <= 0 || length > uint64(len(content)-lengthBytes) {
		return
	}
	recent, _ := decodeRecord(content[lengthBytes:][:length])
	for _, p := range recent.GetPoints() {
		if seen := to.Of(p.Group); seen != nil && seen.Timeline == p.Timeline && seen.Index < p.Index {
			to.Set(p)
		}
	}
}

// write makes the points durable in the older of the files.
func (f *witnessFiles) write(points *timeline.Points) error {
	encoded := rpc.Marshal(points)
	f.saves++
	err := f.writePadded(encoded, f.reserveBytes)
	if errors.Is(err, slab.ErrFull) && f.files[0].sizeBytes < f.reserveBytes { // The disk was full before any room was reserved.
		err = f.writePadded(encoded, 0)
	}
	if err == nil {
		f.files[0], f.files[1], f.latest = f.files[1], f.files[0], points.Points
	}
	return err
}

func (f *witnessFiles) writePadded(encoded []byte, roomBytes int) error {
	file := &f.files[0]
	record := make([]byte, max(recordHeaderBytes+max(len(encoded), roomBytes), file.sizeBytes-len(disk.WithChecksum(nil))))
	binary.LittleEndian.PutUint64(record[1:], f.saves)
	binary.LittleEndian.PutUint32(record[9:], uint32(len(encoded)))
	copy(record[recordHeaderBytes:], encoded)
	record = disk.WithChecksum(record)
	err := f.engine.OverwriteFile(file.name, record)
	if err != nil { // A part of it may have been written.
		record, _ = f.engine.ReadFile(file.name)
	}
	file.sizeBytes = max(file.sizeBytes, len(record))
	return err
}
