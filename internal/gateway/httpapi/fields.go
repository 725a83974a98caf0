package httpapi

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// fields are the headers of a request, or of one append in a batch.
type fields http.Header

// header returns a header whose name is in canonical form, and whether it is there.
func (f fields) header(name string) (string, bool) {
	values := f[name]
	return strings.Join(values, ","), len(values) > 0
}

// conditions returns nil if the request has none.
func (f fields) conditions() (*catalog.Conditions, error) {
	match, noneMatch := httpheader.ParseTags(f["If-Match"]), httpheader.ParseTags(f["If-None-Match"])
	sizeText, hasSize := f.header("Quarry-If-Size")
	fileText, hasFile := f.header("Quarry-If-File-Id")
	if match == nil && noneMatch == nil && !hasSize && !hasFile {
		return nil, nil
	}
	c := &catalog.Conditions{Match: match, NoneMatch: noneMatch}
	if hasSize {
		size, err := httpheader.ParseNumber("Quarry-If-Size", sizeText)
		if err != nil {
			return nil, err
		}
		c.Size = &size
	}
	if hasFile {
		file, _ := strconv.ParseUint(fileText, 10, 64) // What is not an id names no file.
		c.File = &file
	}
	return c, nil
}

// expiry returns nil if the request says nothing.
func (f fields) expiry() (expiry *entry.Expiry, err error) {
	ttl, hasTTL := f.header("Quarry-Ttl")
	at, hasAt := f.header("Quarry-Expires-At")
	anchor, hasAnchor := f.header("Quarry-Ttl-Anchor")
	switch {
	case hasTTL && hasAt:
		return nil, invalid("give Quarry-TTL or Quarry-Expires-At, not both")
	case hasAnchor && (!hasTTL || !slices.Contains(anchorNames, anchor) && anchor != "same"):
		return nil, invalid("Quarry-TTL-Anchor is created, modified or same, and goes with Quarry-TTL")
	case hasAt:
		moment, err := time.Parse(time.RFC3339Nano, strings.ToUpper(at))
		if err != nil || !moment.Before(time.Unix(0, entry.LatestExpiry)) {
			return nil, invalid("Quarry-Expires-At must be an RFC 3339 time before the year 2200, not %.80q", at)
		}
		if moment.Unix() < 1 {
			moment = time.Unix(1, 0) // As long past as any.
		}
		return &entry.Expiry{At: moment.UnixNano()}, nil
	case !hasTTL:
		return nil, nil
	case ttl == "none":
		return entry.Permanent(), nil
	}
	seconds, err := input.Number(ttl)
	if err != nil {
		return nil, invalid("Quarry-TTL must be none, or seconds: %.300v", err)
	} else if seconds > entry.MaxTTL.Seconds() {
		return nil, invalid("Quarry-TTL must be none, or seconds up to a hundred years, not %.80q", ttl)
	}
	whole, fraction := math.Modf(seconds)
	expiry = &entry.Expiry{Ttl: int64(whole)*int64(time.Second) + int64(math.Ceil(fraction*float64(time.Second)))}
	switch anchor {
	case "modified":
		expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
	case "same":
		expiry.Anchor = entry.Anchor_ANCHOR_SAME
	}
	return expiry, nil
}
