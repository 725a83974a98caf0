package files

import (
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/disk"
	"fernhill.example/quarry/internal/rpc"
)

const spoolPrefix = "layout-"

// spool keeps the pages of a long layout in a temporary file. A nil spool is empty.
type spool struct {
	dir  disk.Dir
	name string
	file disk.File
	// ends holds where each page ends in the file.
	ends []int64
}

func (s *Service) newSpool() *spool {
	return &spool{dir: s.scratch, name: fmt.Sprintf("%s%016x", spoolPrefix, s.rt.Random()), ends: []int64{0}}
}

func (s *spool) add(page *catalog.Answer) (err error) {
	if s.file == nil {
		if s.file, err = s.dir.Create(s.name); err != nil {
			return fmt.Errorf("keep a long layout: %w", err)
		}
	}
	encoded, end := rpc.Marshal(page), s.ends[len(s.ends)-1]
	if _, err := s.file.WriteAt(encoded, end); err != nil {
		return fmt.Errorf("keep a long layout: %w", err)
	}
	s.ends = append(s.ends, end+int64(len(encoded)))
	return nil
}

// page returns the i'th page, or nil after the last.
func (s *spool) page(i int) (*catalog.Answer, error) {
	if s == nil || i+1 >= len(s.ends) {
		return nil, nil
	}
	encoded, page := make([]byte, s.ends[i+1]-s.ends[i]), &catalog.Answer{}
	if _, err := s.file.ReadAt(encoded, s.ends[i]); err != nil {
		return nil, fmt.Errorf("read a long layout back: %w", err)
	}
	return page, page.UnmarshalVTUnsafe(encoded)
}

func (s *spool) close() {
	if s != nil && s.file != nil {
		// A file that stays is removed at the next start.
		_ = errors.Join(s.file.Close(), s.dir.Remove(s.name))
	}
}

func removeSpools(dir disk.Dir) error {
	names, err := dir.List()
	for _, name := range names {
		if strings.HasPrefix(name, spoolPrefix) {
			err = errors.Join(err, dir.Remove(name))
		}
	}
	return err
}
