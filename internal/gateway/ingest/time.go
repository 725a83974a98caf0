package ingest

import (
	"bytes"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// usualTimeNames are where JSON loggers and shippers put a record's time.
var usualTimeNames = []string{"@timestamp", "time", "timestamp", "ts", "_time", "date"}

// laxLayouts are what loggers write in place of RFC 3339. Each may have a fraction of a second.
var laxLayouts = []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"}

// parseTime returns zero for text that is no time. It may drop fractions of a second, as it serves only to choose a file.
func parseTime(text []byte) (at time.Time) {
	const dateBytes, longestBytes = len(time.DateOnly), 64
	if len(text) > longestBytes {
		return at
	}
	if len(text) < len(time.DateTime) || text[4] != '-' && text[4] != '/' {
		return parseEpoch(text)
	}
	if at.UnmarshalText(text) == nil {
		return at
	}
	date, clock := strings.ReplaceAll(string(text[:dateBytes]), "/", "-"), strings.ToUpper(strings.ReplaceAll(string(text[dateBytes+1:]), " ", ""))
	if clock = strings.TrimSuffix(clock, "UTC"); strings.ContainsAny(clock, "+-") {
		clock = strings.TrimRightFunc(clock, unicode.IsLetter) // The name of a zone adds nothing to its offset.
	}
	if minute := len("15:04"); len(clock) > minute && strings.HasPrefix(clock[minute:], ":60") { // A leap second.
		clock = clock[:minute] + ":59" + clock[minute+len(":60"):]
	}
	for _, layout := range laxLayouts {
		if at, err := time.Parse(layout, date+"T"+clock); err == nil {
			return at
		}
	}
	return time.Time{}
}

// parseEpoch tells seconds, milliseconds, microseconds and nanoseconds by their size. A number that is
// not between 1973 and 2286 in any of these is something else, such as the time that a request took.
func parseEpoch(text []byte) time.Time {
	const earliest, latest = 1e8, 1e10
	whole, _, _ := bytes.Cut(withoutExponent(text), []byte("."))
	count, err := strconv.ParseInt(string(whole), 10, 64)
	for count >= latest {
		count /= 1000
	}
	if err != nil || count < earliest {
		return time.Time{}
	}
	return time.Unix(count, 0)
}

// appendTime appends a JSON string.
func appendTime(line []byte, at time.Time) []byte {
	return append(at.UTC().AppendFormat(append(line, '"'), time.RFC3339Nano), '"')
}
