package reclaim

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
)

func TestALeaseLapsesOnlyAfterOneLeaderHasWatchedItsWholeLength(t *testing.T) {
	type sight struct {
		term, renewedAt uint64
		now             time.Duration
	}
	const upset = 30 * time.Second
	for name, c := range map[string]struct {
		change func(*sight)
		// lapses is counted in passes a second apart.
		lapses time.Duration
	}{
		"silence":      {func(*sight) {}, lease.Length},
		"a renewal":    {func(s *sight) { s.renewedAt++ }, upset + lease.Length},
		"a new term":   {func(s *sight) { s.term++ }, upset + lease.Length},
		"a long pause": {func(s *sight) { s.now += time.Hour }, lease.Length - passTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			var timers leaseTimers
			s := sight{term: 1, renewedAt: 7, now: time.Hour}
			for passed := time.Duration(0); passed <= c.lapses; passed, s.now = passed+time.Second, s.now+time.Second {
				if passed == upset {
					c.change(&s)
				}
				lapsed := timers.advance(s.term, s.now, []*catalog.Lease{{Holder: 1, RenewedAt: s.renewedAt}})
				if (len(lapsed) > 0) != (passed == c.lapses) || len(lapsed) > 0 && lapsed[0].RenewedAt != s.renewedAt {
					t.Fatalf("after %v: lapsed %v", passed, lapsed)
				}
			}
		})
	}
}
