package files

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Gaps are the ranges that an export leaves out, each kind in order.
type Gaps struct {
	// Holes are long ranges that no extent covers, so that a sparse file costs no more than its bytes.
	Holes []Range
	// Unchanged are as in the caller's earlier version, so that an overwrite does not cost its whole file.
	Unchanged []Range
	// Between reads the other parts. It lasts as long as the file is open.
	Between *Snapshot
}

const (
	shortestHole, shortestUnchanged = 4 << 20, 64 << 10
	// shortestGapped is the length from which a range is searched for gaps.
	shortestGapped = 1 << 20
	mostGaps       = 1 << 15
)

// knownBefore rests on this: no extent ever changes its bytes' offset, and a repack keeps the latest time of those
// that it joins. So one that was written before some version was read was part of that version.
func (w Wanted) knownBefore(info *catalog.Info) int64 {
	if info.File != w.File || w.EarlierRewrite < info.RecoveredVersion {
		return 0
	}
	return w.EarlierAsOf
}

// Gaps goes through the file's layout.
func (file Exported) Gaps() (Gaps, error) {
	g := Gaps{Between: &Snapshot{Info: file.Info, fetcher: file.fetcher, version: file.version}}
	// All from oldFrom to reached is unchanged.
	oldFrom, reached := file.Range.From, file.Range.From
	for nextPage := file.version.pages(); file.Range.To-file.Range.From >= shortestGapped; {
		page, err := nextPage()
		if len(page.GetExtents()) == 0 {
			g.addUnchanged(oldFrom, reached)
			g.addHole(reached, file.Range.To)
			return g, err
		}
		for _, x := range page.Extents {
			g.addHole(reached, x.Offset)
			if x.WrittenAt >= file.knownBefore {
				g.addUnchanged(oldFrom, reached)
				oldFrom = x.End()
			} else if x.Offset > reached {
				g.addUnchanged(oldFrom, reached)
				oldFrom = x.Offset
			}
			reached = x.End()
		}
		g.Between.pageEnds = append(g.Between.pageEnds, reached)
	}
	return g, nil
}

func (g *Gaps) addUnchanged(from, to int64) {
	if to-from >= shortestUnchanged && len(g.Unchanged) < mostGaps {
		g.Unchanged = append(g.Unchanged, Range{from, to})
	}
}

func (g *Gaps) addHole(from, to int64) {
	if to-from >= shortestHole {
		g.Holes = append(g.Holes, Range{from, to})
	}
	if len(g.Holes) == 2*mostGaps { // The longest stay.
		slices.SortFunc(g.Holes, func(a, b Range) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
		g.Holes = g.Holes[:mostGaps]
		slices.SortFunc(g.Holes, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	}
}
