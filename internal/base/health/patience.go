package health

import (
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// patienceFactor leaves about one wait in twenty beyond the patience, on links whose jitter is as large as their delay.
const patienceFactor = 2

// Patience is how long to wait for a bare quorum before more are asked (a hedged request): twice the median of the recent
// waits, within bounds. A fixed time would hedge every request between zones, or on busy machines, and so add to their load.
type Patience struct {
	least, most time.Duration
	usual       *task.Quantile
}

// NewPatience returns one that starts at least.
func NewPatience(least, most time.Duration) *Patience {
	return &Patience{least: least, most: most, usual: task.NewQuantile(2, least/patienceFactor)}
}

// Note takes in a wait that has ended with its answers. Each moves the median by a few percent, however long it was.
func (p *Patience) Note(took time.Duration) { p.usual.Note(min(took, p.most/patienceFactor)) }

// Value is the patience now.
func (p *Patience) Value() time.Duration { return min(patienceFactor*p.usual.Value(), p.most) }

// HasGrown reports whether it is well above its least.
func (p *Patience) HasGrown() bool { return p.Value() > p.least+p.least/4 }
