package files

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const scratchPrefix = "spool-"

// scratchSpace holds layouts that are too long for memory, and the chunks of slow bodies.
type scratchSpace struct {
	rt        task.Runtime
	dir       disk.Dir
	openFiles *flow.Limit
}

// scratchFile is a temporary file, which the first write makes. It must be removed.
type scratchFile struct {
	dir   disk.Dir
	name  string
	file  disk.File
	claim flow.Claim
}

func (s *scratchSpace) newFile(ctx context.Context) (scratchFile, error) {
	claim, err := s.openFiles.Acquire(ctx, flowKeyOf(ctx), 1)
	return scratchFile{dir: s.dir, name: fmt.Sprintf("%s%016x", scratchPrefix, s.rt.Random()), claim: claim}, err
}

func (f *scratchFile) writeAt(data []byte, offset int64) (err error) {
	if f.file == nil {
		if f.file, err = f.dir.Create(f.name); err != nil {
			return err
		}
	}
	_, err = f.file.WriteAt(data, offset)
	return err
}

// readAt fills a buffer with bytes that had a checksum when they were written. The checksum is kept in
// memory, so that it also shows a write that the disk has lost, and that left older bytes in its place.
func (f *scratchFile) readAt(buffer []byte, offset int64, sum uint64) error {
	if _, err := f.file.ReadAt(buffer, offset); err != nil {
		return err
	}
	if xxhash.Sum64(buffer) != sum {
		return errors.New("the gateway's disk has damaged a temporary file")
	}
	return nil
}

func (f *scratchFile) remove() {
	if f.file != nil {
		// A file that stays is removed at the next start.
		_ = errors.Join(f.file.Close(), f.dir.Remove(f.name))
	}
	f.claim.Release()
}

func removeScratchFiles(dir disk.Dir) error {
	names, err := dir.List()
	for _, name := range names {
		if strings.HasPrefix(name, scratchPrefix) {
			err = errors.Join(err, dir.Remove(name))
		}
	}
	return err
}
