package httpheader

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// ReadConditions are HTTP's four conditions on a read. As RFC 9110 has it, one on the
// ETag overrules its counterpart on the time, and a malformed time is none.
type ReadConditions struct {
	Match, NoneMatch               []string
	UnmodifiedSince, ModifiedSince *time.Time
}

// ParseReadConditions reads the conditions whose names begin with a prefix, such as x-amz-copy-source-.
func ParseReadConditions(header http.Header, prefix string) ReadConditions {
	c := ReadConditions{
		Match: ParseTags(header.Values(prefix + "If-Match")), NoneMatch: ParseTags(header.Values(prefix + "If-None-Match")),
		UnmodifiedSince: ParseTime(header.Get(prefix + "If-Unmodified-Since")), ModifiedSince: ParseTime(header.Get(prefix + "If-Modified-Since")),
	}
	for i, tag := range c.NoneMatch {
		c.NoneMatch[i] = strings.TrimPrefix(tag, "W/") // A proxy that compresses weakens it.
	}
	return c
}

// Unmet returns the name of the condition that refuses a read of this version, or "".
func (c ReadConditions) Unmet(info *catalog.Info) string {
	switch {
	case c.Match != nil && !names(c.Match, info):
		return "If-Match"
	case c.Match == nil && c.UnmodifiedSince != nil && secondOf(info) > c.UnmodifiedSince.Unix():
		return "If-Unmodified-Since"
	}
	return ""
}

// Unchanged returns the name of the condition which shows that the reader has this version already, or "".
// A time must be a later second than the version's, as the reader may have an earlier content from the same one.
func (c ReadConditions) Unchanged(info *catalog.Info) string {
	switch {
	case names(c.NoneMatch, info):
		return "If-None-Match"
	case c.NoneMatch == nil && c.ModifiedSince != nil && secondOf(info) < c.ModifiedSince.Unix():
		return "If-Modified-Since"
	}
	return ""
}

// Earlier returns the version that If-Match names, if the file has only been appended to since. Otherwise it returns nil.
func (c ReadConditions) Earlier(current *catalog.Info) (latest *catalog.Info) {
	if names(c.Match, current) {
		return nil
	}
	for _, tag := range c.Match {
		if earlier := current.Earlier(tag); earlier.GetContentVersion() > latest.GetContentVersion() {
			latest = earlier
		}
	}
	return latest
}

func names(tags []string, info *catalog.Info) bool {
	return tags != nil && (&catalog.Conditions{Match: tags}).Met(info)
}

func secondOf(info *catalog.Info) int64 { return time.Unix(0, info.ChangedAt()).Unix() }

// RangeIsStale reports whether If-Range names another version than this one. A date is too
// coarse to tell versions apart, and a weak tag may stand for other bytes, so neither ever fits.
func RangeIsStale(header http.Header, info *catalog.Info) bool {
	tags := ParseTags(header["If-Range"])
	return tags != nil && !slices.Equal(tags, []string{info.ETag()})
}

// otherTimeLayouts are how libraries write a time when they are asked for RFC 1123 or ISO 8601.
// A zone's abbreviation is not among them, as Go would take any that it does not know for UTC.
var otherTimeLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700", time.RFC3339}

// ParseTime reads a header that is a time. It returns nil for one that is empty or malformed.
func ParseTime(text string) *time.Time {
	if text == "" {
		return nil
	}
	if moment, err := http.ParseTime(text); err == nil {
		return &moment
	}
	for _, layout := range otherTimeLayouts {
		if moment, err := time.Parse(layout, text); err == nil {
			return new(moment.UTC())
		}
	}
	return nil
}
