package ingest

import (
	"slices"
	"time"
)

// fineTimes decides whether a request's times rule out that other events have made an equal body.
// That takes two records whose times differ in their digits below a millisecond. One time is not
// enough, as many clocks show such digits and yet stand still for a whole tick.
type fineTimes struct {
	// least and most are the extremes of the records' parts of a millisecond.
	least, most time.Duration
	// fine is set once one is over a microsecond from a whole millisecond. Senders make the others from milliseconds, by rounding a float.
	fine    bool
	records int
}

// note takes the times of one record, and counts the first that is fine, or else the first.
func (f *fineTimes) note(times ...time.Time) {
	partOf := func(at time.Time) time.Duration { return at.Sub(at.Round(time.Millisecond)) }
	first := slices.IndexFunc(times, func(at time.Time) bool { return partOf(at).Abs() >= time.Microsecond })
	part := partOf(times[max(first, 0)])
	f.fine = f.fine || first >= 0
	if f.records++; f.records == 1 {
		f.least, f.most = part, part
	}
	part -= (part - f.least).Round(time.Millisecond) // The parts lie on a circle.
	f.least, f.most = min(f.least, part), max(f.most, part)
}

// ruleOutChance wants a greater difference than a sender makes that counts nanoseconds up to keep its entries in order.
func (f *fineTimes) ruleOutChance() bool { return f.fine && f.most-f.least > time.Duration(f.records) }
