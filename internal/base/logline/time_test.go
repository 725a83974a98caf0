package logline

import (
	"testing"
	"time"
)

func TestTimesAsLoggersWriteThem(t *testing.T) {
	want := time.Date(2027, 1, 8, 9, 30, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-08T09:30:00Z", "2027-01-08T11:30:00.123+02:00", "2027-01-08 09:30:00,123", "2027-01-08T04:30:00-0500", "2027-01-08 10:30:00+01",
		"2027-01-08 10:30:00.1 +0100 CET", "2027/01/08 09:30:00",
		"2027-01-08t09:30:00z", "2027-01-08 09:30:00 +0000 UTC", "1799400600", "1799400600.25", "1799400600123", "1799400600123456", "1799400600123456789", "1.7994006e9",
	} {
		if got := parseTime([]byte(text)); got.Unix() != want.Unix() {
			t.Errorf("%s is %v", text, got)
		}
	}
	for _, text := range []string{"0.023", "12", "-1799400600", "2027-01-08", "yesterday", "2027-13-08T09:30:00Z", "1e999", "true"} {
		if got := parseTime([]byte(text)); !got.IsZero() {
			t.Errorf("%s is %v", text, got)
		}
	}
}

func TestTimesKeepTheirFractions(t *testing.T) {
	for _, text := range []string{"2027-01-08 09:30:00,12345", "1799400600.12345", "1799400600123.45", "1799400600123450", "1799400600123450000"} {
		if got := parseTime([]byte(text)); got.UnixNano() != 1799400600123450000 {
			t.Errorf("%s is %v", text, got)
		}
	}
}

func TestTimesOfAllYearsKeepTheirOrder(t *testing.T) {
	var last int64
	for _, text := range []string{
		"0000-01-01T00:00:00+23:59", "1950-01-01T00:00:00Z", "1969-12-31T23:59:59.999Z", "1970-01-01T00:00:00Z", "1970-01-01T00:00:00.000001Z",
		"1970-01-02T23:59:59.999999999Z", "1970-01-03T00:00:00Z", "2199-12-31T23:59:59.999999999Z", "2200-01-01T00:00:00Z", "2200-01-01T00:00:00.000001Z",
		"2262-04-11T23:47:17Z", "2300-01-01T00:00:00Z", "9999-12-31T23:59:59-23:59",
	} {
		at, _ := NewRecordReader().Read([]byte(`{"time": "` + text + `"}`))
		if at <= last {
			t.Errorf("%s is at %d, and the time before it at %d", text, at, last)
		}
		last = at
	}
}
