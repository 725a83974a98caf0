package bench

import (
	"slices"
	"time"
)

// The bounds within which a rate of appends is settled.
const (
	failureShareBound = 0.001
	appendP99Bound    = 50 * time.Millisecond
	firstByteP99Bound = 250 * time.Millisecond
	// SettleTime after its last write, a file has no more than pieceBound pieces.
	SettleTime = 90 * time.Second
)

// The conditions that only a long run can meet.
const (
	backlogCondition = "the repack backlog does not grow"
	piecesCondition  = "90 s after its last write a file has at most 32 pieces and one a MiB"
)

func pieceBound(size int64) int64 { return 32 + size>>20 }

// requireResponsive adds the conditions that can be judged as soon as the load ends.
func (r *Report) requireResponsive(appends, reads Interval) {
	requests, failed := appends.Requests+reads.Requests, appends.Failed+reads.Failed
	r.require("at most 0.1 % of requests fail", appends.Requests > 0 && float64(failed) <= failureShareBound*float64(requests),
		"%d of %d", failed, requests)
	r.require("append p99 is at most 50 ms", appends.P99 <= milliseconds(appendP99Bound), "%.1f ms", appends.P99)
	r.require("first byte p99 is at most 250 ms", reads.Requests > 0 && reads.P99 <= milliseconds(firstByteP99Bound),
		"%.1f ms in %d reads", reads.P99, reads.Requests)
}

const (
	// repackTurn is how long a written file is queued before it is due. The
	// backlog of a healthy cluster fills for that long, and ebbs and flows with it.
	repackTurn = 30 * time.Second
	// A backlog grows if it gains more than this share and number of files, or if
	// its oldest file falls further behind by more than this many seconds.
	backlogShareSlack, backlogFilesSlack, overdueSecondsSlack = 0.15, 100, 3
)

// requireSteadyBacklog compares the two halves of the load that followed the
// backlog's filling. Files alone would not tell: a backlog that holds every
// file cannot grow, however late the repacker is.
func (r *Report) requireSteadyBacklog(samples []Sample, load time.Duration) {
	if load < 3*repackTurn {
		r.require(backlogCondition, false, "cannot tell from a load of less than %v", 3*repackTurn)
		return
	}
	middle := (repackTurn + load) / 2
	early, late := between(samples, repackTurn, middle), between(samples, middle, load)
	if len(early) == 0 || len(late) == 0 {
		r.require(backlogCondition, false, "the cluster gave no status")
		return
	}
	files := func(s Sample) float64 { return float64(s.BacklogFiles) }
	overdue := func(s Sample) float64 { return s.OverdueSeconds }
	steady := mean(late, files) <= mean(early, files)*(1+backlogShareSlack)+backlogFilesSlack &&
		mean(late, overdue) <= mean(early, overdue)+overdueSecondsSlack
	r.require(backlogCondition, steady, "%.0f files, then %.0f; the oldest overdue by %.1f s, then %.1f s",
		mean(early, files), mean(late, files), mean(early, overdue), mean(late, overdue))
}

// publishMemoryTrend compares the last quarter of the load with the second.
func (r *Report) publishMemoryTrend(samples []Sample, load time.Duration) {
	memory := func(s Sample) float64 { return megabytes(s.MemoryBytes) }
	r.figure("memory_second_quarter_mb", mean(between(samples, load/4, load/2), memory))
	r.figure("memory_last_quarter_mb", mean(between(samples, load*3/4, load), memory))
	// Receipts and caches fill for a long time, so only a longer load shows whether memory stays level.
	const filling, window = 20 * time.Minute, 5 * time.Minute
	if load >= filling+2*window {
		filled, last := mean(between(samples, filling, filling+window), memory), mean(between(samples, load-window, load), memory)
		r.figure("memory_growth_after_20_min_percent", 100*(last/filled-1))
	}
}

func between(samples []Sample, from, to time.Duration) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool {
		return s.Second < from.Seconds() || s.Second >= to.Seconds()
	})
}

func mean(samples []Sample, of func(Sample) float64) (sum float64) {
	for _, sample := range samples {
		sum += of(sample)
	}
	return sum / float64(len(samples))
}
