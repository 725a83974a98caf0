package reclaim

import (
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
)

// silenceStep is time enough for a holder that runs to find a shard's leader and renew. Shorter terms count for nothing.
const silenceStep = lease.LongestPause + 2*time.Second

// leaseTimers measure how long leaders have watched each lease go unrenewed. Each commits that after every silenceStep,
// and the next goes on from there, but watches for a step itself. No wall clock is involved. While a shard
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
		silent[key] = min(time.Duration(l.SilentFor), lease.Length-silenceStep)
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

// worthNoting takes the same leases, and returns those that have been watched for a step more than the shard knows.
func (t *leaseTimers) worthNoting(leases []*catalog.Lease) (notes []*catalog.Lease) {
	for _, l := range leases {
		if silence := t.silent[renewal{l.Holder, l.RenewedAt}]; silence >= time.Duration(l.SilentFor)+silenceStep {
			notes = append(notes, &catalog.Lease{Holder: l.Holder, RenewedAt: l.RenewedAt, SilentFor: int64(silence)})
		}
	}
	return notes
}
