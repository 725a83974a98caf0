package model

import (
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// span bounds a moment on the cluster's clock. As an expiry, zero means never.
type span struct{ earliest, latest history.Time }

// during returns what the cluster's clock can have shown as op took effect.
func during(op *history.Op) span {
	return span{op.Call - history.ClockError, op.Return + history.ClockError}
}

func (s span) contains(moment history.Time) bool { return s.earliest <= moment && moment <= s.latest }

func (s span) add(d time.Duration) span { return span{s.earliest + d, s.latest + d} }

func (s span) mayHavePassed(now span) bool { return s != span{} && s.earliest <= now.latest }

func (s span) hasPassed(now span) bool { return s != span{} && s.latest <= now.earliest }

// withExpiry returns the file under new expiry settings.
func (f file) withExpiry(expiry history.Expiry) file {
	f.expiry = expiry
	switch {
	case expiry.TTL == 0:
		f.expires = span{expiry.At, expiry.At}
	case expiry.Sliding:
		f.expires = f.modified.add(expiry.TTL)
	default:
		f.expires = f.created.add(expiry.TTL)
	}
	return f
}

// age returns what can be left of the state once files have expired.
func (s state) age(now span) []state {
	outcomes := []state{s}
	for _, f := range s {
		if !f.expires.mayHavePassed(now) {
			continue
		}
		var next []state
		for _, outcome := range outcomes {
			next = append(next, outcome.replace(f.birth, file{}))
			next = append(next, outcome.only(!f.expires.hasPassed(now))...)
		}
		outcomes = next
	}
	return outcomes
}
