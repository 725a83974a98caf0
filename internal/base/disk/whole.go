package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
)

// draftSuffix marks a file that Replace has not finished.
const draftSuffix = ".new"

// ReadFile returns all of a file.
func ReadFile(dir Dir, name string) ([]byte, error) {
	info, err := dir.Stat(name)
	if err != nil {
		return nil, err
	}
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.SizeBytes)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.SizeBytes), content)
	return content, errors.Join(err, file.Close())
}

// Replace durably gives a file a new content. It goes by way of a draft, so that a
// crash leaves all of the old or all of the new.
func Replace(dir Dir, name string, content []byte) error {
	draft := name + draftSuffix
	if err := dir.Remove(draft); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := dir.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := dir.Rename(draft, name); err != nil {
		return err
	}
	return dir.Sync()
}

// ChecksumBytes is how much WithChecksum adds.
const ChecksumBytes = 8

// WithChecksum puts a checksum in front of a small file's content.
func WithChecksum(content []byte) []byte {
	file := append(make([]byte, ChecksumBytes, ChecksumBytes+len(content)), content...)
	PutChecksum(file)
	return file
}

// PutChecksum is WithChecksum for content that has ChecksumBytes of room in front of it.
func PutChecksum(file []byte) { binary.BigEndian.PutUint64(file, xxhash.Sum64(file[ChecksumBytes:])) }

// CutChecksum undoes WithChecksum, and reports whether the content is intact.
func CutChecksum(file []byte) (content []byte, intact bool) {
	if len(file) < ChecksumBytes {
		return nil, false
	}
	return file[ChecksumBytes:], binary.BigEndian.Uint64(file) == xxhash.Sum64(file[ChecksumBytes:])
}
