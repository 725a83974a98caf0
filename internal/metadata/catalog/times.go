package catalog

import (
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// A byte has the time at which its file first grew past it, so a period of time is one range of the file.
// base/entry/times.go says where the times are stored. This file keeps them through users' changes, and finds a period's range.

// beginKeepingTimes follows a renewal. Every writer needs a lease, so no earlier program writes after it.
func (c *core) beginKeepingTimes() {
	if c.summary.TimesKeptFrom == 0 && c.summary.Files == 0 {
		c.summary.TimesKeptFrom = 1
	} else if c.summary.TimesKeptFrom == 0 {
		c.summary.TimesKeptFrom = c.summary.Now + 1
	}
}

func (c *core) keptTimesAt(writtenAt int64) bool {
	return c.summary.TimesKeptFrom != 0 && writtenAt >= c.summary.TimesKeptFrom
}

// widened gives an extent from before times were kept all the times since its file's creation, as an overwrite or a repack may have raised its own.
func (c *core) widened(e *entry.Entry, x *entry.Extent) *entry.Extent {
	appended := x.Chunk.Staged && e.RewriteVersion == 0
	if !c.keptTimesAt(x.WrittenAt) && !appended && len(x.Times) == 0 && x.Chunk.Times == nil {
		x.Times = timeindex.Of(timeindex.Between(x.Length, e.CreatedAt, x.WrittenAt))
	}
	return x
}

// datingDoubt is as much of a doubt as counts for the times of bytes.
func (c *core) datingDoubt(doubt int64) int64 {
	if doubt == 0 || !c.summary.Allows(protocol.DoubtedTimes) {
		return 0
	}
	return doubt
}

// present is the run of some bytes that are first written now.
func (c *core) present(length int64) timeindex.Run {
	return timeindex.Between(length, c.summary.Now, c.summary.Now+c.datingDoubt(c.doubt()))
}

// doubtedTimes returns those of some new bytes, or nil if an extent's WrittenAt says all.
func (c *core) doubtedTimes(length int64) timeindex.Index {
	if r := c.present(length); r.Last > r.First {
		return timeindex.Of(r)
	}
	return nil
}

// timesFor returns the times that a change gives its bytes, or nil for the present. If the shard
// cannot tell them, it returns up to where the sender must look the file's times up.
func (s *Shard) timesFor(c *Change, e *entry.Entry) (_ timeindex.Index, wantedTo int64) {
	switch {
	case c.Verb == Verb_VERB_TRUNCATE && c.Past == nil:
		return nil, s.timesWantedForCut(c, e)
	case c.Times == nil:
		return nil, 0
	case c.refills(e):
		return c.Times.Index, 0
	case c.Past != nil:
		return noLaterThan(c.Times.Index, min(c.Past.ModifiedAt+s.datingDoubt(c.Past.ModifiedDoubt), s.summary.Now)), 0
	case len(c.Chunks) == 0 || c.Offset >= e.Size:
		return nil, 0
	}
	return s.timesUnder(c, e)
}

// timesUnder is timesFor for an overwrite. Its variables move to the heap, which an append must not pay for.
func (s *Shard) timesUnder(c *Change, e *entry.Entry) (_ timeindex.Index, wantedTo int64) {
	var kept timeindex.Builder
	length, seen, most := totalLength(c.Chunks), 0, s.allowance()
	if c.Times.File == e.Id && c.Times.Version >= e.CutVersion && c.Times.Version <= e.Version {
		kept.Inherit(timeindex.Index(c.Times.Index).Runs(), 0, length)
	}
	if kept.Length() < length {
		s.pages.scanExtents(e, c.Offset+kept.Length(), e.Size, func(x *entry.Extent) bool {
			if seen++; x.HasTimeIndex() || seen > most {
				wantedTo = max(c.Offset+length, x.Offset+1)
				return false
			}
			seen += timesCost(x.Times)
			kept.Inherit(entry.TimeIndexes(nil).Runs(s.widened(e, x)), x.Offset-c.Offset, length)
			return kept.Length() < length
		})
	}
	if s.charge(seen); wantedTo != 0 {
		return nil, wantedTo
	}
	kept.Add(s.present(length - kept.Length()))
	return kept.Index(), 0
}

// timesCost is what decoding an index counts in a log entry's budget.
func timesCost(index timeindex.Index) int { return len(index) / 256 }

// noLaterThan keeps the times of a file's next appends from falling behind those that it brings along.
func noLaterThan(index timeindex.Index, latest int64) timeindex.Index {
	return within(index, math.MinInt64, latest)
}

func within(index timeindex.Index, earliest, latest int64) timeindex.Index {
	var b timeindex.Builder
	clamp := func(second int64) int64 {
		return min(max(second, timeindex.Second(earliest)), timeindex.Second(latest))
	}
	for r := range index.Runs() {
		r.First, r.Last = clamp(r.First), clamp(r.Last)
		b.Add(r)
	}
	return b.Index()
}

// timesWellFormed is true if only an overwrite or a truncation has times, or a restore those of all its bytes.
func (c *Change) timesWellFormed() bool {
	switch index := timeindex.Index(c.Times.GetIndex()); {
	case c.Times == nil:
		return true
	case c.Past == nil:
		return (c.Verb == Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_TRUNCATE) && index.Describes(index.Hull().Length)
	case c.Verb == Verb_VERB_TRUNCATE:
		return index.Describes(c.Offset)
	default:
		return index.Describes(totalLength(c.Chunks))
	}
}

// timesOfAssembly returns those of a completed upload. Its bytes commit now, unless they only stand in for the same bytes of its original.
func (s *Shard) timesOfAssembly(a *Assembly, size int64) timeindex.Index {
	switch index := timeindex.Index(a.Times.GetIndex()); {
	case a.Times == nil:
		return nil
	case a.Inherited == nil || !a.Verbatim:
		return timeindex.Of(s.present(size))
	case a.Times.File == a.CopyOf && index.Describes(size):
		return noLaterThan(index, s.summary.Now)
	default:
		return noLaterThan(timeindex.Of(timeindex.Between(size, a.Inherited.CreatedAt, a.Inherited.ModifiedAt)), s.summary.Now)
	}
}

// rangeOf returns a range that has all bytes which were first written in a period. It is only as exact as the metadata.
func (v *View) rangeOf(e *entry.Entry, p *Period) (from, to int64) {
	created, modified := timeindex.Second(e.CreatedAt), timeindex.Second(e.ModifiedAt+e.ModifiedDoubt)
	switch {
	case p.FirstSecond > modified:
		return e.Size, e.Size
	case p.LastSecond < created:
		return 0, 0
	}
	if p.FirstSecond > created {
		from = v.bisect(e, func(r timeindex.Run) bool { return r.Last < p.FirstSecond })
	}
	if p.LastSecond >= timeindex.Second(e.ModifiedAt) {
		return from, e.Size
	}
	return from, max(from, v.bisect(e, func(r timeindex.Run) bool { return r.First <= p.LastSecond }))
}

// bisect returns an offset at which an extent that lies before some moment ends, and after which the next does not.
func (v *View) bisect(e *entry.Entry, liesBefore func(timeindex.Run) bool) (low int64) {
	for high := e.Size; low < high; {
		middle, before := low+(high-low)/2, false
		v.pages.scanExtents(e, middle, high, func(x *entry.Extent) bool {
			if before = liesBefore(v.widened(e, x).Hull()); before {
				low = x.End()
			}
			middle = min(middle, x.Offset)
			return false
		})
		if !before {
			high = middle
		}
	}
	return low
}
