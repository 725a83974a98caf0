package input

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"time"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

var (
	// time.ParseDuration has no days, and the libraries that add them take 1y6m for a year and six minutes.
	timeUnits = map[string]time.Duration{
		"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
		"s": time.Second, "m": time.Minute, "min": time.Minute, "h": time.Hour, "d": day, "w": 7 * day, "y": year,
	}
	durationTerm = regexp.MustCompile(`^([-+0-9.,]+) ?(\pL+) ?`)

	errMonths = errors.New("write minutes as m, and months in days, such as 30d")
)

// Duration reads a span of time that is not negative, such as 90s, 1.5h, 1d12h, 2w or 1y. A year has 365 days.
func Duration(text string) (time.Duration, error) {
	return read(text, "a time like 90s, 12h or 30d", duration)
}

// Lifetime reads a Duration above zero. A bare number counts seconds, as in the HTTP API.
func Lifetime(text string) (time.Duration, error) {
	return read(text, "a lifetime like 90s, 12h or 30d", func(text string) (time.Duration, error) {
		if _, err := count(text); err == nil {
			text += "s"
		}
		span, err := duration(text)
		if err == nil && span == 0 {
			err = errors.New("it must be above zero")
		}
		return span, err
	})
}

func duration(text string) (time.Duration, error) {
	if text == "0" {
		return 0, nil
	}
	sum, previous := new(big.Rat), time.Duration(0)
	for more := true; more; more = text != "" {
		term := durationTerm.FindStringSubmatch(text)
		if term == nil {
			return 0, errors.New("write each number in decimal digits, followed by its unit")
		}
		number, err := decimal(term[1])
		name := strings.ToLower(term[2])
		unit, known := timeUnits[name]
		switch {
		case err != nil:
			return 0, err
		case term[2] == "M", strings.HasPrefix(name, "mo"), name == "m" && previous == year:
			return 0, errMonths
		case !known:
			return 0, fmt.Errorf("the unit %q is none of ms, s, m, h, d, w and y", term[2])
		case previous != 0 && unit >= previous:
			return 0, errors.New("write the units from the largest to the smallest; m means minutes")
		}
		sum.Add(sum, number.Mul(number, big.NewRat(int64(unit), 1)))
		text, previous = text[len(term[0]):], unit
	}
	nanoseconds, err := exactly(sum, "nanoseconds")
	return time.Duration(nanoseconds), err
}

// Time reads a moment in RFC 3339, or a plain date, which means the start of that day in UTC.
func Time(text string) (time.Time, error) {
	return read(text, "a time like 2030-01-31 or 2030-01-31T12:00:00Z", func(text string) (time.Time, error) {
		if IsDate(text) {
			return time.Parse(time.DateOnly, text)
		}
		moment, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
		if err != nil {
			err = errors.New("write a day that exists, with the year first; a time of day needs its seconds, and Z or an offset such as +01:00")
		}
		return moment, err
	})
}

// IsDate reports whether text names a day, and no time of that day.
func IsDate(text string) bool {
	_, err := time.Parse(time.DateOnly, strings.TrimSpace(text))
	return err == nil
}
