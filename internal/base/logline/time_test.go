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
