package sidefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/disk"
)

// A file is a run of blocks. Each is its length, its bytes, and a checksum that also covers the file's
// random id and the block's offset. So a block of another file, or from another place, does not pass.
const (
	lengthBytes, checksumBytes = 4, 8
	// ioBytes are written, or read in order, at once.
	ioBytes = 256 << 10
	// The log's fsyncs queue behind whatever the disk has been given, so that is never more than sliceBytes.
	sliceBytes = 2 * ioBytes
)

// ErrDamaged means that a file is not what the store says.
var ErrDamaged = errors.New(`the folder "state" is damaged. If other meta nodes have replicas of its groups, start this node on an empty folder`)

// File is a side file. Only the process that has made it appends to it, so its bytes never change.
// Saves use it one at a time. Read and Blocks may be called beside them, for what an earlier Save has written.
type File struct {
	// Note is the part's own. It is stored with the file's name, so it should be short.
	Note []byte

	kind, name string
	id         uint64
	file       disk.File
	bytes      int64
	// unwritten are the last of those bytes.
	unwritten          []byte
	unsynced, finished bool
}

// Bytes is the offset of the next block.
func (f *File) Bytes() int64 { return f.bytes }

func (f *File) checksum(offset int64, block []byte) uint64 {
	return xxhash.Sum64(block) ^ f.id ^ uint64(offset)
}

// writeBuffer has room for a large block beyond ioBytes.
type writeBuffer = [2 * ioBytes]byte

var writeBuffers = sync.Pool{New: func() any { return new(writeBuffer) }}

// Append adds a block, and copies it.
func (f *File) Append(block []byte) error {
	if f.unwritten == nil {
		f.unwritten = writeBuffers.Get().(*writeBuffer)[:0]
	}
	f.unwritten = append(binary.LittleEndian.AppendUint32(f.unwritten, uint32(len(block))), block...)
	f.unwritten = binary.LittleEndian.AppendUint64(f.unwritten, f.checksum(f.bytes, block))
	f.bytes, f.unsynced = f.bytes+int64(lengthBytes+len(block)+checksumBytes), true
	if len(f.unwritten) < ioBytes {
		return nil
	}
	return f.Flush()
}

// Flush makes the appended blocks readable.
func (f *File) Flush() error {
	if len(f.unwritten) == 0 {
		return nil
	}
	offset := f.bytes - int64(len(f.unwritten))
	if _, err := f.file.WriteAt(f.unwritten, offset); err != nil {
		return fmt.Errorf("write %s: %w", f.name, err)
	}
	if f.unwritten = f.unwritten[:0]; offset/sliceBytes == f.bytes/sliceBytes {
		return nil
	}
	return f.file.Sync()
}

func (f *File) sync() error {
	if !f.unsynced {
		return nil
	}
	if err := f.Flush(); err != nil {
		return err
	}
	writeBuffers.Put((*writeBuffer)(f.unwritten[:len(writeBuffer{})]))
	f.unwritten, f.unsynced = nil, false
	return f.file.Sync()
}

// Finish says that this process will neither read nor write the file again. The next Save then frees its descriptor.
func (f *File) Finish() { f.finished = true }

func (f *File) close() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Damaged returns the error for a file whose content makes no sense.
func (f *File) Damaged(why string) error { return fmt.Errorf("%s %s: %w", f.name, why, ErrDamaged) }

// Blocks visits the blocks between two offsets, until visit fails. A block is valid only during the call,
// and end is the offset of the next.
func (f *File) Blocks(from, to int64, visit func(block []byte, end int64) error) error {
	var buffer, ahead []byte // ahead is what has been read from the offset from on.
	fill := func(bytes int64) error {
		have := len(ahead)
		if bytes <= int64(have) {
			return nil
		} else if bytes > to-from {
			return f.Damaged(fmt.Sprint("has a wrong length at offset ", from))
		}
		want := int(min(max(bytes, ioBytes), to-from))
		buffer = slices.Grow(append(buffer[:0], ahead...), want-have)[:want]
		ahead = buffer
		if read, err := f.file.ReadAt(buffer[have:], from+int64(have)); read < want-have && errors.Is(err, io.EOF) {
			return f.Damaged("is too short")
		} else if read < want-have {
			return fmt.Errorf("read %s: %w", f.name, err)
		}
		return nil
	}
	for from < to {
		if err := fill(lengthBytes); err != nil {
			return err
		}
		end := lengthBytes + int64(binary.LittleEndian.Uint32(ahead))
		if err := fill(end + checksumBytes); err != nil {
			return err
		}
		block := ahead[lengthBytes:end:end]
		if binary.LittleEndian.Uint64(ahead[end:]) != f.checksum(from, block) {
			return f.Damaged(fmt.Sprint("has a wrong checksum at offset ", from))
		}
		from, ahead = from+end+checksumBytes, ahead[end+checksumBytes:]
		if err := visit(block, from); err != nil {
			return err
		}
	}
	return nil
}

// Read returns the one block between two offsets.
func (f *File) Read(from, to int64) (block []byte, err error) {
	err = f.Blocks(from, to, func(found []byte, _ int64) error {
		block = found
		return nil
	})
	return block, err
}
