package files

import (
	"fernhill.example/quarry/internal/base/entry"
)

// Range is the bytes [From, To) of a file. A negative From counts from its end.
type Range struct{ From, To int64 }

// Whole is all of a file.
var Whole = Range{0, entry.MaxSize}

// Within returns what a file of some size has of the range, which may be nothing.
func (r Range) Within(size int64) Range {
	if r.From < 0 {
		r.From = max(size+r.From, 0)
	}
	return Range{r.From, max(min(r.To, size), r.From)}
}
