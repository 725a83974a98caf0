package logline

import (
	"bytes"
	"strconv"
	"strings"
	"time"
	"unicode"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// TimeNames are where JSON loggers and shippers put a record's time.
// Stored indexes have times, so a new name goes last, where it changes only lines that had none.
var TimeNames = []string{"@timestamp", "time", "timestamp", "ts", "_time", "date", "@t", "__REALTIME_TIMESTAMP", "t.$date", "Timestamp", "datetime", "asctime"}

// ZoneOffsets has the names of zones that PostgreSQL and others write. It lacks those with two meanings, such as CST, PST and IST.
var ZoneOffsets = map[string]string{
	"GMT": "+00", "WET": "+00", "WEST": "+01", "BST": "+01", "CET": "+01", "CEST": "+02", "EET": "+02", "EEST": "+03", "MSK": "+03", "JST": "+09", "KST": "+09",
	"AEST": "+10", "AEDT": "+11", "EDT": "-04", "EST": "-05", "MDT": "-06", "MST": "-07", "PDT": "-07",
}

// laxLayouts are what loggers write in place of RFC 3339. Each may have a fraction of a second.
var laxLayouts = []string{"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"}

// Position orders the times of all years by a positive number. From the third day of 1970 to the year 2200
// that is the nanoseconds since 1970. No int64 has room for those of the other years, which count in coarser steps.
func Position(moment time.Time) int64 {
	const day, year2200 = int64(24 * time.Hour), 7258118400 * int64(time.Second)
	switch second := moment.Unix(); {
	case second < 0:
		return day + moment.UnixMilli()
	case second < 2*day/int64(time.Second):
		return day + moment.UnixNano()/2
	case second < year2200/int64(time.Second):
		return moment.UnixNano()
	}
	return year2200 + moment.UnixMicro() - year2200/1000
}

// parseTime returns zero for text that is no time.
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

// parseZonedTime takes a time that ends in a space and the name of a zone.
func parseZonedTime(text []byte) time.Time {
	space := bytes.LastIndexByte(text, ' ')
	if offset, known := ZoneOffsets[string(text[space+1:])]; known && space >= len(time.DateTime) {
		return parseTime(append(text[:space:space], offset...))
	}
	return time.Time{}
}

// parseEpoch tells seconds, milliseconds, microseconds and nanoseconds by their size. A number that is
// not between 1973 and 2286 in any of these is something else, such as the time that a request took.
func parseEpoch(text []byte) time.Time {
	const earliest, latest = 1e8, 1e10
	whole, fraction, _ := bytes.Cut(jsonscan.WithoutExponent(text), []byte("."))
	count, err := strconv.ParseInt(string(whole), 10, 64)
	perSecond := int64(1)
	for count/perSecond >= latest {
		perSecond *= 1000
	}
	if err != nil || count/perSecond < earliest {
		return time.Time{}
	}
	unit := int64(time.Second) / perSecond
	nanoseconds := count % perSecond * unit
	for ; len(fraction) > 0 && fraction[0]-'0' <= 9; fraction = fraction[1:] {
		unit /= 10
		nanoseconds += int64(fraction[0]-'0') * unit
	}
	return time.Unix(count/perSecond, nanoseconds)
}
