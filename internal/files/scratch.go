package files

import (
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/disk"
)

const scratchPrefix = "spool-"

// scratchFile is a temporary file, which the first write makes.
type scratchFile struct {
	dir  disk.Dir
	name string
	file disk.File
}

func (s *Service) newScratchFile() scratchFile {
	return scratchFile{dir: s.scratch, name: fmt.Sprintf("%s%016x", scratchPrefix, s.rt.Random())}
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

func (f *scratchFile) remove() {
	if f.file != nil {
		// A file that stays is removed at the next start.
		_ = errors.Join(f.file.Close(), f.dir.Remove(f.name))
	}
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
