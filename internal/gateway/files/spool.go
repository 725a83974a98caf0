package files

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// spool keeps the pages of a long layout in a temporary file. A nil spool is empty.
type spool struct {
	scratchFile
	// ends holds where each page ends in the file, and sums the checksum of each.
	ends []int64
	sums []uint64
	// largest is the most memory that one of them takes.
	largest int64
}

func (s *scratchSpace) newSpool(ctx context.Context) (*spool, error) {
	file, err := s.newFile(ctx)
	return &spool{scratchFile: file, ends: []int64{0}}, err
}

func (s *spool) add(page *catalog.Answer) error {
	encoded, end := rpc.Marshal(page), s.ends[len(s.ends)-1]
	if err := s.writeAt(encoded, end); err != nil {
		return fmt.Errorf("keep a long layout: %w", err)
	}
	s.ends, s.sums = append(s.ends, end+int64(len(encoded))), append(s.sums, xxhash.Sum64(encoded))
	s.largest = max(s.largest, layoutBytes(page.Extents))
	return nil
}

// addInShortPages is for a read, which keeps its current page in memory for as long as
// its client stalls, and needs nothing of a page but the extents.
func (s *spool) addInShortPages(extents []*entry.Extent) error {
	for part := range slices.Chunk(extents, shortLayout) {
		if err := s.add(&catalog.Answer{Extents: part}); err != nil {
			return err
		}
	}
	return nil
}

// page returns the i'th page, or nil after the last.
func (s *spool) page(i int) (*catalog.Answer, error) {
	if s == nil || i+1 >= len(s.ends) {
		return nil, nil
	}
	encoded, page := make([]byte, s.ends[i+1]-s.ends[i]), &catalog.Answer{}
	if err := s.readAt(encoded, s.ends[i], s.sums[i]); err != nil {
		return nil, fmt.Errorf("read a long layout back: %w", err)
	}
	return page, page.UnmarshalVTUnsafe(encoded)
}

func (s *spool) close() {
	if s != nil {
		s.remove()
	}
}
