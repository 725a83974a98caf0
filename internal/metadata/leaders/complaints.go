package leaders

import (
	"time"

	"fernhill.example/quarry/internal/base/health"
)

// Some faults show only at a leader's clients, such as lost packets, or a slow way to the gateways or the stores.
// While leaders are spread, each client compares them, and tells the one that stands out of its late commits.
const (
	// A check is bad if one commit in health.LateOdds was late, out of at least fewestCommits. It is good
	// if fewer were, out of enoughCommits. Otherwise its commits count towards the next check.
	fewestCommits, enoughCommits = health.LateOdds, 5 * health.LateOdds
	// The verdict stands for as long as the handovers may take.
	blamedFor = 3 * period
)

// complaints are what a node has been told of its own commits.
type complaints struct {
	commits, late, badChecks int
	blamedUntil              time.Duration
}

// check comes once in each period. Complaints are not telling in a busy cell, where a queue forms at whichever
// leader has most to do, nor on machines that all stall, of which one is always the worst.
func (c *complaints) check(m Measurements, telling bool) {
	c.commits, c.late = c.commits+m.Commits, c.late+m.LateCommits
	bad := telling && c.commits >= fewestCommits && c.late*health.LateOdds >= c.commits
	if telling && !bad && c.commits < enoughCommits {
		return
	}
	if c.commits, c.late = 0, 0; lasts(&c.badChecks, bad) {
		c.blamedUntil, c.badChecks = m.Now+blamedFor, 0
	}
}
