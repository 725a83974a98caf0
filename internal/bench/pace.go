package bench

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	// CalmAroundSurge is the least load that must come before a surge, and after it.
	CalmAroundSurge = 10 * time.Second

	surgeShareBound = 0.9
	surgeP99Bound   = 200 * time.Millisecond
	recoveryBound   = 5 // seconds

	throughCondition  = "at least 90 % of the rate gets through the surge"
	takenCondition    = "what gets through has a p99 of at most 200 ms"
	refusalCondition  = "the rest gets 429, with a p99 of at most 50 ms"
	recoveryCondition = "all is normal 5 s after the surge"
)

func (a Appends) highestPace() float64 {
	switch {
	case a.Surge > 0:
		return cmp.Or(a.SurgeFactor, 2)
	case a.Pulse > 0:
		return 2
	}
	return 1
}

// pace multiplies the rate at a moment of the load.
func (a Appends) pace(elapsedSeconds float64) float64 {
	from, to := a.surgeSeconds()
	switch {
	case a.Pulse > 0:
		return a.highestPace() * (1 - math.Mod(math.Floor(elapsedSeconds/a.Pulse.Seconds()), 2))
	case elapsedSeconds >= float64(from) && elapsedSeconds < float64(to):
		return a.highestPace()
	}
	return 1
}

func (a Appends) describePace() string {
	switch from, to := a.surgeSeconds(); {
	case a.Pulse > 0:
		return fmt.Sprintf(", as twice that rate for %v in every %v", a.Pulse, 2*a.Pulse)
	case a.Surge > 0:
		return fmt.Sprintf(", and %g times that rate from second %d to %d", a.highestPace(), from, to)
	}
	return ""
}

func (a Appends) surgeSeconds() (from, to int) {
	from = int((a.Duration - a.Surge).Seconds() / 2)
	return from, from + int(math.Ceil(a.Surge.Seconds()))
}

// judgeSurge counts what got through by the time of its answer, so that a queue which
// is worked off after the surge earns nothing.
func (a Appends) judgeSurge(r *Report, appends *meter) {
	from, to := a.surgeSeconds()
	var answers int64
	for second := from; second < min(to, len(appends.answers)); second++ {
		answers += appends.answers[second]
	}
	surge, through := appends.interval(from, to-from), float64(answers)/float64(to-from)
	recovered, end := to, len(appends.seconds)
	for recovered < end && (!appends.interval(recovered, 1).normal() || !appends.interval(recovered, end-recovered).normal()) {
		recovered++
	}
	refusalP99 := appends.refusals.percentile(99)
	r.figure("surge_appends_per_second", through)
	r.figure("surge_append_p99_ms", surge.P99)
	r.figure("surge_refusals", float64(surge.Refused))
	r.figure("refusal_p50_ms", appends.refusals.percentile(50))
	r.figure("refusal_p99_ms", refusalP99)
	r.figure("recovery_s", float64(recovered-to))

	before := appends.interval(0, from)
	r.require("all is normal before the surge", before.normal(), "p99 %.1f ms, %d of %d failed", before.P99, before.Failed, before.Requests)
	r.require(throughCondition, through >= surgeShareBound*a.Rate, "%.0f %%", 100*through/a.Rate)
	r.require(takenCondition, surge.P99 <= milliseconds(surgeP99Bound), "%.1f ms", surge.P99)
	otherwise := surge.Failed - surge.Refused
	r.require(refusalCondition,
		float64(otherwise) <= failureShareBound*float64(surge.Requests) && refusalP99 <= milliseconds(appendP99Bound),
		"%d got 429, with a p99 of %.1f ms; %d failed otherwise", surge.Refused, refusalP99, otherwise)
	if recovered >= end {
		r.require(recoveryCondition, false, "not by the end of the load")
	} else {
		r.require(recoveryCondition, recovered-to <= recoveryBound, "after %d s", recovered-to)
	}
}

// normal tells whether appends kept within the bounds of a settled rate.
func (i Interval) normal() bool {
	return float64(i.Failed) <= failureShareBound*float64(i.Requests) && i.P99 <= milliseconds(appendP99Bound)
}

// pause follows how long a file takes no writes: while an append to it waits, or while one
// append after another fails.
type pause struct {
	mu sync.Mutex
	// The appends between these moments all failed.
	from, until time.Time
}

// after takes in an append that has just ended, and returns the pause that it met.
func (p *pause) after(sent, answered time.Time) time.Duration {
	// Over a longer gap between two appends, nothing is known of the file.
	const longestGap = 100 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	if sent.Before(p.from) || sent.Sub(p.until) > longestGap {
		p.from = sent
	}
	if p.until = (time.Time{}); answered.IsZero() {
		p.until = time.Now()
		return p.until.Sub(p.from)
	}
	return answered.Sub(p.from)
}
