package files

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Range is the bytes [From, To) of a file. A negative From counts from its end.
type Range struct{ From, To int64 }

// Selection is a part of a file: a Range or a Period.
type Selection interface {
	// query asks for the part's layout. It lacks its target.
	query() *catalog.FileQuery
	// seconds is nil unless the part is a period.
	seconds() *catalog.Period
}

func (Range) seconds() *catalog.Period { return nil }

func (r Range) query() *catalog.FileQuery {
	return &catalog.FileQuery{Limit: catalog.MaxPage, From: r.From, To: r.To}
}

// Whole is all of a file.
var Whole = Range{0, entry.MaxSize}

// Within returns what a file of some size has of the range, which may be nothing.
func (r Range) Within(size int64) Range {
	if r.From < 0 {
		r.From = max(size+r.From, 0)
	}
	return Range{r.From, max(min(r.To, size), r.From)}
}
