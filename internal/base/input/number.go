// Package input reads what people type and save: numbers, sizes, durations, times and text.
// Each is read as it was meant, or refused with an error that names it and says how to write it.
package input

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

var (
	decimalSpelling = regexp.MustCompile(`^([0-9]+|[0-9]*\.[0-9]+)$`)
	sizeSpelling    = regexp.MustCompile(`(?i)^([-+0-9.,]+) ?([KMGTPE]i?B?|B?)$`)

	errTooLarge = errors.New("it is too large")
)

// decimal reads the digits of every kind of number, exactly. Leading zeros mean nothing.
func decimal(text string) (*big.Rat, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	firstGroup := len(strings.TrimLeft(whole, "0"))
	switch {
	case strings.HasPrefix(text, "-"):
		return nil, errors.New("it cannot be negative")
	case strings.Contains(text, ","):
		return nil, errors.New("a comma has two meanings; write thousands without one, and a fraction with a point")
	case !decimalSpelling.MatchString(text):
		return nil, errors.New("write it in decimal digits, without a sign, an exponent or separators")
	case len(fraction) == 3 && firstGroup > 0 && firstGroup <= 3:
		short := strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
		if short == text {
			short += "0"
		}
		return nil, fmt.Errorf("the point may stand between thousands; write %s or %s for %s", whole+fraction, short, text)
	}
	number, ok := new(big.Rat).SetString(text)
	if !ok {
		return nil, errTooLarge
	}
	return number, nil
}

// exactly rounds nothing, because a byte too few is a byte cut off.
func exactly(number *big.Rat, units string) (int64, error) {
	switch {
	case !number.IsInt():
		return 0, fmt.Errorf("it is not a whole number of %s", units)
	case !number.Num().IsInt64():
		return 0, errTooLarge
	}
	return number.Num().Int64(), nil
}

// read gives all kinds of value the same tolerance of spaces, and the same form of error.
func read[T any](text, kind string, parse func(string) (T, error)) (T, error) {
	value, err := parse(strings.TrimSpace(text))
	if err != nil {
		return *new(T), fmt.Errorf("%.80q is not %s: %w", text, kind, err)
	}
	return value, nil
}

// Number reads a number that may have a fraction, and is not negative.
func Number(text string) (float64, error) {
	if whole, err := strconv.ParseUint(text, 10, 64); err == nil { // Each append with a TTL comes here.
		return float64(whole), nil
	}
	return read(text, "a number", func(text string) (float64, error) {
		exact, err := decimal(text)
		if err != nil {
			return 0, err
		}
		if number, _ := exact.Float64(); !math.IsInf(number, 0) {
			return number, nil
		}
		return 0, errTooLarge
	})
}

// Count reads a whole number that is not negative.
func Count(text string) (int64, error) { return read(text, "a whole number", count) }

func count(text string) (int64, error) {
	number, err := decimal(text)
	if err != nil {
		return 0, err
	}
	if strings.Contains(text, ".") {
		return 0, errors.New("write it without a point")
	}
	return exactly(number, "ones")
}

// Size reads a number of bytes, such as 4096, 4.1MB or 10MiB.
func Size(text string) (int64, error) { return read(text, "a size like 4096, 4.1MB or 10MiB", size) }

func size(text string) (int64, error) {
	parts := sizeSpelling.FindStringSubmatch(text)
	if parts == nil {
		return 0, errors.New("write decimal digits, and then at most a unit")
	}
	digits, unit := parts[1], strings.ToUpper(parts[2])
	if unit == "" || unit == "B" {
		return count(digits)
	}
	number, err := decimal(digits)
	if err != nil {
		return 0, err
	}
	if len(unit) == 1 {
		return 0, fmt.Errorf("%[2]s has two meanings; write %[1]s%[2]sB for powers of 1000, or %[1]s%[2]siB for powers of 1024", digits, unit)
	}
	unitBytes, err := humanize.ParseBigBytes("1" + unit)
	if err != nil {
		return 0, err
	}
	return exactly(number.Mul(number, new(big.Rat).SetInt(unitBytes)), "bytes")
}
