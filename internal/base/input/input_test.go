package input_test

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/input"
)

// spellings checks the value of each right spelling, and that each wrong one gets an error with itself and the advice.
func spellings[T comparable](t *testing.T, parse func(string) (T, error), right map[string]T, wrong map[string]string) {
	t.Helper()
	for text, want := range right {
		if got, err := parse(text); err != nil || got != want {
			t.Errorf("%q is read as %v (%v), want %v", text, got, err, want)
		}
	}
	for text, advice := range wrong {
		if got, err := parse(text); err == nil || !strings.Contains(err.Error(), advice) || !strings.Contains(err.Error(), strconv.Quote(text)) {
			t.Errorf("%q is read as %v (%v), want a refusal with %q", text, got, err, advice)
		}
	}
}

func TestCounts(t *testing.T) {
	spellings(t, input.Count,
		map[string]int64{"0": 0, "10": 10, "010": 10, "09": 9, "   7": 7, "9223372036854775807": math.MaxInt64},
		map[string]string{
			"10.000": "write 10000 or 10", "10,000": "comma", "1.000.000": "separators", "10 000": "separators", "1_000": "separators", "1'000": "separators",
			"0x10": "decimal", "0o10": "decimal", "0b1": "decimal", "1e3": "exponent", "+5": "sign", "4/2": "decimal", "": "decimal", "１０": "decimal",
			"-1": "negative", "2.5": "without a point", "1.0000": "without a point", "9223372036854775808": "too large",
		})
}

func TestNumbers(t *testing.T) {
	spellings(t, input.Number,
		map[string]float64{"2.5": 2.5, ".5": 0.5, "0.125": 0.125, "1.1250": 1.125, "010": 10},
		map[string]string{"30.000": "write 30000 or 30", "1.125": "write 1125 or 1.1250", "2,5": "comma", "NaN": "decimal", "Inf": "decimal", "0x1p4": "decimal", "-0.5": "negative"})
}

func TestSizes(t *testing.T) {
	spellings(t, input.Size,
		map[string]int64{
			"0": 0, "010": 10, "7B": 7, "4.1MB": 4_100_000, "10 MiB": 10 << 20, "1.5kib": 1536, "2Gi": 2 << 30, "0.001kB": 1,
			"9007199254740993": 1<<53 + 1, "7EiB": 7 << 60,
		},
		map[string]string{
			"10.000": "write 10000 or 10", "10.000B": "write 10000 or 10", "1.000MB": "write 1000 or 1", "1.500GB": "write 1500 or 1.5", "10.0": "without a point",
			"1,5G": "comma", "1,500MB": "comma", "10M": "write 10MB for powers of 1000, or 10MiB", "0.1KiB": "whole number of bytes", "0.0001kB": "whole number of bytes",
			"8EiB": "too large", "-1": "negative", "+1KB": "sign", "0x10": "decimal", "1e3": "decimal", "1iB": "unit", "MB": "digits", "": "digits",
		})
}

func TestDurations(t *testing.T) {
	const day = 24 * time.Hour
	spellings(t, input.Duration,
		map[string]time.Duration{
			"0": 0, "0s": 0, "1m": time.Minute, "5 min": 5 * time.Minute, "250ms": 250 * time.Millisecond, "1.5h": 90 * time.Minute, "1h30m0s": 90 * time.Minute,
			"010d": 10 * day, "30D": 30 * day, "1.5d": 36 * time.Hour, "1d 12h": 36 * time.Hour, "2w": 14 * day, "1y": 365 * day,
		},
		map[string]string{
			"1M": "months in days", "6mo": "months in days", "1y6m": "months in days", "1m15d": "largest to the smallest", "1h1h": "largest to the smallest",
			"86.400s": "write 86400 or 86.4", "1.000d": "write 1000 or 1", "1,5h": "comma", "-1s": "negative", "1h-5m": "negative",
			"30": "its unit", "1h30": "its unit", "1:30": "its unit", "": "its unit", "1e3s": "none of", "0x10s": "none of",
			"293y": "too large", "213504d": "too large", "292y52w": "too large", "0.1ns": "whole number of nanoseconds",
		})
	spellings(t, input.Lifetime,
		map[string]time.Duration{"3600": time.Hour, "010": 10 * time.Second, "2w": 14 * day},
		map[string]string{"0": "above zero", "0d": "above zero", "86.400": "its unit", "18446744074": "too large"})
}

func TestTimes(t *testing.T) {
	inUTC := func(text string) (string, error) {
		moment, err := input.Time(text)
		return moment.UTC().Format(time.RFC3339Nano), err
	}
	spellings(t, inUTC,
		map[string]string{
			"2030-01-31": "2030-01-31T00:00:00Z", "2030-01-31t12:00:00.5z": "2030-01-31T12:00:00.5Z", "2030-01-31 12:00:00+01:00": "2030-01-31T11:00:00Z",
		},
		map[string]string{"01/02/2030": "year first", "31.01.2030": "year first", "30-01-31": "year first", "2030-02-30": "exists", "2030-01-31T12:00:00": "offset", "1896091200": "year first"})
}
