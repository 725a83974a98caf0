package files

import (
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/entry"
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

// ParseRange returns the one range that a Range header asks for. As HTTP has it, a
// header that is malformed or asks for several is answered with the whole file.
func ParseRange(header string) (part Range, partial bool) {
	spec, ok := strings.CutPrefix(header, "bytes=")
	firstText, lastText, dashed := strings.Cut(strings.TrimSpace(spec), "-")
	if !ok || !dashed {
		return Whole, false
	}
	position := func(text string) (int64, bool) {
		number, _ := strconv.ParseUint(text, 10, 64) // Too large a number comes back as the largest.
		return int64(min(number, entry.MaxSize)), text != "" && strings.Trim(text, "0123456789") == ""
	}
	first, hasFirst := position(firstText)
	last, hasLast := position(lastText)
	switch {
	case hasFirst && hasLast && first <= last:
		return Range{From: first, To: last + 1}, true
	case hasFirst && lastText == "":
		return Range{From: first, To: entry.MaxSize}, true
	case firstText == "" && hasLast && last == 0:
		return Range{}, true
	case firstText == "" && hasLast:
		return Range{From: -last, To: entry.MaxSize}, true
	}
	return Whole, false
}
