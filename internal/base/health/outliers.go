package health

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// LateOdds says which commits are late: the slowest one in so many, but none within promptCommit.
	LateOdds, promptCommit = 40, 10 * time.Millisecond
	// Some leader is always the slowest, and all are late while a load rises. So a leader is an outlier only if
	// it is late standOutRatio times as often as the others are nearly late. Its first chanceLate do not count.
	// If commits take much the same time, many sound ones are nearly late. So the same is asked one margin higher too.
	chanceLate, standOutRatio, nearlyLate = 2, 3, 0.85
	// The counts are halved whenever both this time and so many commits have passed.
	fadeTime, fadeCommits = 2 * time.Second, 1000
)

// Outliers compares each leader's commit times with those of the others, as one client sees them.
type Outliers struct {
	// threshold is taken over all shards.
	threshold *task.Quantile

	mu      sync.Mutex
	leaders map[uint64]*commitCounts
	all     commitCounts
	// The counts last faded at fadedAt, and there have been fresh commits since.
	fadedAt time.Duration
	fresh   int
}

// commitCounts counts commits. Each kind is among the one before.
type commitCounts struct {
	commits, nearlyLate, late, veryLate float64
	// lateReports are the late commits that a leader is to be told of.
	lateReports uint32
}

// NewOutliers returns an Outliers that has seen no commit.
func NewOutliers() *Outliers {
	return &Outliers{threshold: task.NewQuantile(LateOdds, promptCommit), leaders: map[uint64]*commitCounts{}}
}

// Threshold is the time beyond which a commit is late.
func (o *Outliers) Threshold() time.Duration { return o.threshold.Value() }

// Note takes in a commit that a leader has answered.
func (o *Outliers) Note(leader uint64, took, now time.Duration) {
	threshold := float64(o.threshold.Value())
	nearly, very := float64(took) > nearlyLate*threshold, nearlyLate*float64(took) > threshold
	late := o.threshold.Note(took)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fade(now)
	own := o.leaders[leader]
	if own == nil {
		own = &commitCounts{}
		o.leaders[leader] = own
	}
	own.count(nearly, late, very)
	o.all.count(nearly, late, very)
	standsOut := func(ownCount, othersCount float64) bool {
		return (ownCount-chanceLate)*(o.all.commits-own.commits) > standOutRatio*othersCount*own.commits
	}
	if late && (standsOut(own.late, o.all.nearlyLate-own.nearlyLate) || standsOut(own.veryLate, o.all.late-own.late)) {
		own.lateReports++
	}
}

// TakeLateReports returns how many late commits a leader has not yet been told of.
func (o *Outliers) TakeLateReports(leader uint64) (count uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if own := o.leaders[leader]; own != nil {
		count, own.lateReports = own.lateReports, 0
	}
	return count
}

func (o *Outliers) fade(now time.Duration) {
	if o.fresh++; o.fresh < fadeCommits || now-o.fadedAt < fadeTime {
		return
	}
	o.fadedAt, o.fresh = now, 0
	o.all.halve()
	for _, own := range o.leaders {
		own.halve()
	}
}

func (c *commitCounts) count(nearly, late, very bool) {
	c.commits++
	if nearly {
		c.nearlyLate++
	}
	if late {
		c.late++
	}
	if very {
		c.veryLate++
	}
}

func (c *commitCounts) halve() {
	c.commits, c.nearlyLate, c.late, c.veryLate = c.commits/2, c.nearlyLate/2, c.late/2, c.veryLate/2
}
