package search

import (
	"sort"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
)

// A gap in a file costs nothing to make, and reads as zeros within one line. A search takes long gaps from the layout, and shows
// the matcher only some of their zeros: far more than a pattern can count, and as many as the gap has but for a multiple of gapPeriod.
const (
	leastGapBytes, keptGapBytes = 2 << 20, 64 << 10
	// gapPeriod is a multiple of all numbers up to 16, for patterns such as ^(..)*$.
	gapPeriod = 720_720
)

// gaps are the long ones of a file, in order.
type gaps []files.Range

func (s *source) findGaps() (found gaps, err error) {
	end := int64(0)
	add := func(to int64) {
		if to-end >= leastGapBytes {
			found = append(found, files.Range{From: end, To: to})
		}
	}
	if s.size >= leastGapBytes {
		err = s.EachExtents(files.Range{To: s.size}, func(extents []*entry.Extent) error {
			for _, x := range extents {
				add(x.Offset)
				end = x.End()
			}
			return nil
		})
		add(s.size)
	}
	return found, err
}

// around returns the gap that has the byte at an offset, or else an empty range there.
func (g gaps) around(offset int64) files.Range {
	if i := sort.Search(len(g), func(i int) bool { return g[i].To > offset }); i < len(g) && g[i].From <= offset {
		return g[i]
	}
	return files.Range{From: offset, To: offset}
}

// spareAt returns how many zeros may be left out from an offset on.
func (g gaps) spareAt(offset int64) int64 {
	return max(g.around(offset).To-offset-keptGapBytes, 0) / gapPeriod * gapPeriod
}
