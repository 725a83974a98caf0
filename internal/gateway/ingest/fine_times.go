package ingest

import (
	"cmp"
	"time"
)

// fineTimes decides whether a request's times rule out that other events have made an equal body.
// That takes two records whose times differ in their digits below a millisecond. One time is not
// enough, as many clocks show such digits and yet stand still for a whole tick.
type fineTimes struct {
	// least and most are the extremes of the parts of a millisecond that count, or zero.
	least, most time.Duration
	records     int
}

// note takes the times of one record, and counts the first that is fine. One within a microsecond of a whole millisecond is not:
// senders make those from milliseconds, by rounding a float.
func (f *fineTimes) note(times ...time.Time) {
	f.records++
	for _, at := range times {
		part := time.Duration(at.Nanosecond()) % time.Millisecond
		if part < time.Microsecond || part > time.Millisecond-time.Microsecond {
			continue
		}
		f.least, f.most = min(cmp.Or(f.least, part), part), max(f.most, part)
		return
	}
}

// ruleOutChance wants a greater difference than a sender makes that counts nanoseconds up to keep its entries in order.
func (f *fineTimes) ruleOutChance() bool { return f.most-f.least > time.Duration(f.records) }
