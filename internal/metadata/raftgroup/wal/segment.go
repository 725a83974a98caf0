package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/disk"
)

// A segment file is the magic, a version (4 bytes), a salt (4 bytes) and frames
// numbered from 1. The first frame is a checkpoint. It is durable before the file
// gets its name, and so is each frame that the segment before has got since. So only the newest segment matters.
//
// Two files are recycled in turn; the one that is not in use is the draft. Removing one
// and growing another would free and allocate blocks, which holds up every fsync on the
// disk. What a file held before has another salt, and so reads as a torn tail.
const (
	segmentMagic       = "QUARRYRL"
	segmentVersion     = 1
	segmentHeaderBytes = len(segmentMagic) + 8

	segmentSuffix = ".log"
	draftName     = "segment.draft"

	blockBytes = 4096
	// headroomShare is how many times a file grows on its way to being full.
	headroomShare = 256

	// The log's fsyncs queue behind whatever the disk has been given, so a checkpoint is synced in slices.
	// But a disk whose fsyncs are slow must not take long over it.
	sliceBytes, mostSlices = 512 << 10, 32

	// keptBufferBytes keeps one huge frame from pinning its memory.
	keptBufferBytes = 4 << 20
)

func segmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func segmentNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return number, err == nil && name == segmentName(number)
}

func headroomBytes(segmentBytes int64) int64 {
	return segmentBytes / headroomShare / blockBytes * blockBytes
}

// segment is the file that the log is being written to.
type segment struct {
	file            disk.File
	number          uint64
	salt            uint32
	frames          uint64
	fingerprint     Fingerprint
	sizeBytes       int64 // up to the end of the last frame
	fileBytes       int64
	checkpointBytes int64
	buffer          []byte
}

// createSegment makes a checkpoint the whole log, in a new file, and removes all others.
func createSegment(dir disk.Dir, number uint64, salt uint32, checkpoint Payload) (*segment, error) {
	if err := dir.Remove(draftName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &segment{number: number, salt: salt}
	if err := s.draft(dir, checkpoint); err != nil {
		return nil, err
	}
	if err := s.publish(dir, nil); err != nil {
		return nil, err
	}
	names, err := dir.List()
	for _, name := range names {
		if older, ok := segmentNumber(name); ok && older < number && err == nil {
			err = dir.Remove(name)
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

// draft writes a checkpoint over the draft, and leaves that open unless it fails.
func (s *segment) draft(dir disk.Dir, checkpoint Payload) (err error) {
	if info, missing := dir.Stat(draftName); missing == nil {
		s.fileBytes = info.SizeBytes
		s.file, err = dir.Open(draftName)
	} else {
		s.file, err = dir.Create(draftName)
	}
	if err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), segmentVersion)
	data, _ := s.encode(binary.LittleEndian.AppendUint32(header, s.salt), checkpoint)
	for slice := range slices.Chunk(data, max(sliceBytes, len(data)/mostSlices+1)) {
		if err := s.write(slice, 0); err != nil {
			return errors.Join(err, s.file.Close())
		}
	}
	s.checkpointBytes, s.buffer = s.sizeBytes, nil
	return nil
}

// publish adds some frames to a draft, and gives it the segment's name. It closes the file if it fails.
func (s *segment) publish(dir disk.Dir, frames []encoded) (err error) {
	var data []byte
	for _, frame := range frames {
		data, _ = s.encode(data, frame)
	}
	if len(data) > 0 {
		err = s.write(data, 0)
	}
	if err == nil {
		err = dir.Rename(draftName, segmentName(s.number))
	}
	if err == nil {
		err = dir.Sync()
	}
	if err != nil {
		return errors.Join(err, s.file.Close())
	}
	return nil
}

// encode adds the next frame to some bytes, and also returns its body. They must be written before the next call.
func (s *segment) encode(before []byte, payload Payload) (data, body []byte) {
	s.frames++
	data = appendFrame(before, s.salt, s.frames, payload)
	body = data[len(before)+frameHeaderBytes:]
	s.fingerprint = s.fingerprint.with(body)
	return data, body
}

// write makes an encoded frame durable. If that grows the file, it adds headroom of
// zeros: an fsync that overwrites needs no commit of the file system's journal,
// and costs less than half as much.
func (s *segment) write(data []byte, headroomBytes int64) error {
	end := s.sizeBytes + int64(len(data))
	if end > s.fileBytes {
		data, s.fileBytes = append(data, make([]byte, headroomBytes)...), end+headroomBytes
	}
	if cap(data) <= keptBufferBytes {
		s.buffer = data
	}
	if _, err := s.file.WriteAt(data, s.sizeBytes); err != nil {
		return err
	}
	s.sizeBytes = end
	return s.file.Sync()
}
