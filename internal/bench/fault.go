package bench

import "time"

const (
	// The bounds within which a cluster bears the loss of machines.
	faultMaxBound, repairP99Bound = 2 * time.Second, 100 * time.Millisecond
	// faultLead takes in the appends that were under way when the fault struck.
	faultLead = time.Second
	// repairBeginsAt is the second until which a cluster waits for its stores to come back.
	repairBeginsAt = 60

	pauseCondition  = "no append takes over 2 s"
	repairCondition = "append p99 is under 100 ms until all is repaired"
)

// judgeFault takes the place of a settled rate's conditions, for a stretch that begins with the loss of machines.
func (r *Report) judgeFault(appends *meter) {
	total := appends.total()
	r.require(pauseCondition, total.Max <= milliseconds(faultMaxBound) && total.Unanswered == 0,
		"%.0f ms; %d succeeded when sent again, and %d never", total.Max, total.Failed-total.Unanswered, total.Unanswered)
	repaired := len(r.Samples)
	for repaired > 0 && r.Samples[repaired-1].EndangeredSlabs == 0 {
		repaired--
	}
	switch repaired {
	case 0:
		r.require(repairCondition, false, "cannot tell: no slab was seen to lack a copy")
	case len(r.Samples):
		r.require(repairCondition, false, "slabs still lacked copies at the end; until then, %.1f ms", total.P99)
	default:
		// The calm before the repair begins must not hide what the copying costs.
		to := int(r.Samples[repaired].Second) + 1
		from := min(repairBeginsAt, to-1)
		whole, busy := appends.interval(0, to).P99, appends.interval(from, to-from).P99
		r.figure("repaired_after_s", float64(to))
		r.figure("repair_append_p99_ms", busy)
		r.require(repairCondition, max(whole, busy) < milliseconds(repairP99Bound), "%.1f ms until second %d, and %.1f ms from second %d on", whole, to, busy, from)
	}
}
