package backup

import "fernhill.example/quarry/internal/base/timeindex"

// times says when the bytes of some content were first written, from an offset on.
type times struct {
	Offset int64           `json:"offset,omitzero"`
	Runs   timeindex.Index `json:"runs"`
}

// timesOf joins what the rounds have said about the first so many bytes. A round that broke off has said more than it
// stored, so the next may overlap it. Bytes of which nothing is known count as written between the seconds of otherwise.
func (c *content) timesOf(size int64, otherwise timeindex.Run) timeindex.Index {
	var b timeindex.Builder
	var gap timeindex.Run // It waits for the next byte, whose time it takes. A round that it ended could not know that.
	reached := func() int64 { return b.Length() + gap.Length }
	add := func(r timeindex.Run) {
		if r.Hole {
			r.Length += gap.Length
			gap = r
		} else if r.Length > 0 {
			gap.First, gap.Last = r.First, r.Last
			b.Add(gap)
			b.Add(r)
			gap.Length = 0
		}
	}
	for _, part := range c.times {
		for r := range part.Runs.Cursor().Runs(max(reached()-part.Offset, 0), size-part.Offset) {
			add(timeindex.Run{Length: part.Offset - reached(), First: otherwise.First, Last: r.Last})
			add(r)
		}
	}
	otherwise.Length = size - reached()
	add(otherwise)
	b.Add(gap)
	return b.Index()
}
