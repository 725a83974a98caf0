package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// A repack or a copy may fill a gap with zeros, which have the time of the next byte. At the end of a file there is none, and
// a write must get its own time. So no such zeros stay there: a truncation, an import and a copy onto itself make them a gap again.

// timesWantedForCut returns up to where the sender of a truncation must look for such zeros, or zero.
func (s *Shard) timesWantedForCut(c *Change, e *entry.Entry) (wantedTo int64) {
	switch {
	case c.Times.GetFile() == e.Id && (c.gapBeforeCut() == 0 || e.RewriteVersion <= c.Times.Version && c.Times.Version <= e.Version):
	case c.Times != nil: // It may have been written into since.
		return c.Offset
	case 0 < c.Offset && c.Offset < e.Size && s.summary.Allows(protocol.Safeguards):
		s.pages.scanExtents(e, c.Offset-1, c.Offset, func(x *entry.Extent) bool {
			if x.HasTimeIndex() || x.Clip(c.Offset-1, c.Offset).Hull().Hole {
				wantedTo = c.Offset
			}
			return false
		})
	}
	return wantedTo
}

// gapBeforeCut is how many of the bytes that a truncation leaves at the end nobody has written.
func (c *Change) gapBeforeCut() int64 {
	return min(timeindex.Index(c.Times.GetIndex()).FinalHole(), c.Offset)
}

// writtenOf returns how many bytes of a completed upload come before the gap in which its original ends.
func (a *Assembly) writtenOf(size int64) int64 {
	if version := a.Inherited.GetContentVersion(); !a.Verbatim || version == 0 || a.Times.GetFile() != a.CopyOf || a.Times.GetVersion() < version {
		return size
	}
	return min(timeindex.Index(a.Times.Index).Hull().Length, size)
}
