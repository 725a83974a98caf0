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
	for _, part := range c.times {
		for r := range part.Runs.Cursor().Runs(max(b.Length()-part.Offset, 0), size-part.Offset) {
			b.Add(timeindex.Run{Length: part.Offset - b.Length(), First: otherwise.First, Last: r.Last})
			b.Add(r)
		}
	}
	otherwise.Length = size - b.Length()
	b.Add(otherwise)
	return b.Index()
}
