package meta

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// A client calls its slowest commits late, one in lateOdds, but none within promptCommit.
	lateOdds, promptCommit = 40, 10 * time.Millisecond
	// Some leader is always the slowest, and all are late while a load rises. So one stands out only
	// if, beyond chanceLate commits, it is late standOutRatio times as often as the others are nearly so.
	chanceLate, standOutRatio, nearlyLate = 2, 3, 0.75
	// What a client has seen counts half once both of these have passed.
	fadeTime, fadeCommits = 2 * time.Second, 1000
)

// latencyOutliers is how a client finds the leaders, each against the others.
type latencyOutliers struct {
	// threshold is taken over all shards.
	threshold *task.Quantile

	mu      sync.Mutex
	leaders map[uint64]*commitCounts
	all     commitCounts
	// The counts last faded at fadedAt, and there have been fresh commits since.
	fadedAt time.Duration
	fresh   int
}

// commitCounts counts commits. The late ones are among the nearly late.
type commitCounts struct {
	commits, nearlyLate, late float64
	// lateReports are the late commits that a leader is to be told of.
	lateReports uint32
}

func newLatencyOutliers() *latencyOutliers {
	return &latencyOutliers{threshold: task.NewQuantile(lateOdds, promptCommit), leaders: map[uint64]*commitCounts{}}
}

// note takes in a commit that a leader has answered.
func (l *latencyOutliers) note(leader uint64, took, now time.Duration) {
	nearly := float64(took) > nearlyLate*float64(l.threshold.Value())
	late := l.threshold.Note(took)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade(now)
	own := l.leaders[leader]
	if own == nil {
		own = &commitCounts{}
		l.leaders[leader] = own
	}
	own.count(nearly, late)
	l.all.count(nearly, late)
	othersCommits, othersNearlyLate := l.all.commits-own.commits, l.all.nearlyLate-own.nearlyLate
	if late && (own.late-chanceLate)*othersCommits > standOutRatio*othersNearlyLate*own.commits {
		own.lateReports++
	}
}

// takeLateReports returns those that a leader has not been told of.
func (l *latencyOutliers) takeLateReports(leader uint64) (count uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own := l.leaders[leader]; own != nil {
		count, own.lateReports = own.lateReports, 0
	}
	return count
}

func (l *latencyOutliers) fade(now time.Duration) {
	if l.fresh++; l.fresh < fadeCommits || now-l.fadedAt < fadeTime {
		return
	}
	l.fadedAt, l.fresh = now, 0
	l.all.halve()
	for _, own := range l.leaders {
		own.halve()
	}
}

func (c *commitCounts) count(nearly, late bool) {
	c.commits++
	if nearly {
		c.nearlyLate++
	}
	if late {
		c.late++
	}
}

func (c *commitCounts) halve() {
	c.commits, c.nearlyLate, c.late = c.commits/2, c.nearlyLate/2, c.late/2
}
