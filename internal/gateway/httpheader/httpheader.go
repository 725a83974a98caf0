// Package httpheader reads and writes the headers that mean the same in the HTTP API and in
// the S3 API: ranges, conditions, numbers and times. It also knows which headers must not be ignored.
package httpheader

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
)

// ParseTags returns the ETags of an If-Match or If-None-Match header, as conditions
// take them. It forgives missing quotes.
func ParseTags(values []string) (tags []string) {
	for _, list := range values {
		for tag := range strings.SplitSeq(list, ",") {
			if tag = strings.TrimSpace(tag); tag != "*" && !strings.HasSuffix(tag, `"`) {
				tag = `"` + tag + `"`
			}
			tags = append(tags, tag)
		}
	}
	return tags
}

// CheckNoneMatch refuses an If-None-Match of a write that is empty or malformed. No file has such
// an ETag, so the condition would always hold, and the write would replace what it was to spare.
func CheckNoneMatch(values []string) error {
	for _, list := range values {
		for tag := range strings.SplitSeq(list, ",") {
			if tag = strings.TrimSpace(tag); !wellFormedTag.MatchString(tag) {
				return fmt.Errorf("%w: If-None-Match on a write is * or ETags in quotes, not %.80q", files.ErrInvalid, tag)
			}
		}
	}
	return nil
}

// wellFormedTag forgives missing quotes only around what could be an ETag of Quarry's.
var wellFormedTag = regexp.MustCompile(`^(\*|"[^"*]+"|[0-9a-f]+-[0-9a-f.]+|[0-9a-f]{32})$`)

// ParseRange returns the one range that a Range header asks for. As HTTP has it, a
// header that is malformed or asks for several is answered with the whole file.
func ParseRange(header string) (part files.Range, partial bool) {
	spec, ok := strings.CutPrefix(strings.ToLower(header), "bytes=")
	firstText, lastText, dashed := strings.Cut(strings.TrimSpace(spec), "-")
	if !ok || !dashed {
		return files.Whole, false
	}
	position := func(text string) (int64, bool) {
		number, _ := strconv.ParseUint(text, 10, 64) // Too large a number comes back as the largest.
		return int64(min(number, entry.MaxSize)), text != "" && strings.Trim(text, "0123456789") == ""
	}
	first, hasFirst := position(firstText)
	last, hasLast := position(lastText)
	switch {
	case hasFirst && hasLast && first <= last:
		return files.Range{From: first, To: last + 1}, true
	case hasFirst && lastText == "":
		return files.Range{From: first, To: entry.MaxSize}, true
	case firstText == "" && hasLast && last == 0:
		return files.Range{}, true
	case firstText == "" && hasLast:
		return files.Range{From: -last, To: entry.MaxSize}, true
	}
	return files.Whole, false
}

// ContentRange returns the Content-Range header for a range that lies within a file of some size.
func ContentRange(r files.Range, size int64) string {
	if r.From >= r.To {
		return fmt.Sprintf("bytes */%d", size)
	}
	return fmt.Sprintf("bytes %d-%d/%d", r.From, r.To-1, size)
}

// Revalidate is for an answer to a request without a token. A cache would keep that for as long as it saw fit, and so
// serve an old playlist, or a file that is no longer public. A file's own Cache-Control, which is set later, replaces this.
func Revalidate(header http.Header) { header.Set("Cache-Control", "no-cache") }

// ParseNumber reads a parameter or header that is a size, an offset or a count.
func ParseNumber(what, text string) (int64, error) {
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%w: %s must be a whole number, not %.80q", files.ErrInvalid, what, text)
	}
	return int64(number), nil
}
