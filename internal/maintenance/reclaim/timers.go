package reclaim

import (
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
)

// leaseTimers measure how long a leader has watched each lease go unrenewed. A new
// leader keeps the leases and starts these again. No wall clock is involved. While a shard
// is down, so that nobody can renew, it has no leader.
type leaseTimers struct {
	term   uint64
	last   time.Duration
	silent map[renewal]time.Duration
}

type renewal struct{ holder, index uint64 }

// advance takes the leases as they stand now, and returns those that have lapsed.
func (t *leaseTimers) advance(term uint64, now time.Duration, leases []*catalog.Lease) (lapsed []*catalog.ExpireLease) {
	// Time for which this node was paused itself is not held against anyone.
	watched := min(now-t.last, passPause+passTimeout)
	silent := make(map[renewal]time.Duration, len(leases))
	for _, l := range leases {
		key := renewal{l.Holder, l.RenewedAt}
		silent[key] = 0
		if before, seen := t.silent[key]; seen && term == t.term {
			silent[key] = before + watched
		}
		if silent[key] >= lease.Length {
			lapsed = append(lapsed, &catalog.ExpireLease{Holder: l.Holder, RenewedAt: l.RenewedAt})
		}
	}
	*t = leaseTimers{term, now, silent}
	return lapsed
}
