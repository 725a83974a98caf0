package reclaim

import (
	"math/rand/v2"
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

// The model adds up the whole steps of each term.
func TestASilenceAddsUpOverTermsThatAreLongEnoughForARenewal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var now, counted time.Duration
		held := &catalog.Lease{Holder: 1, RenewedAt: 7}
		for term, lapsed := uint64(1), false; !lapsed; term++ {
			var timers leaseTimers // Each term has another leader.
			length := time.Duration(random.IntN(30)) * time.Second
			for watched := time.Duration(0); watched <= length && !lapsed; watched, now = watched+time.Second, now+time.Second {
				lapsed = len(timers.advance(term, now, []*catalog.Lease{held})) > 0
				if want := watched >= silenceStep && counted+watched >= lease.Length; lapsed != want {
					t.Fatalf("after %v in earlier terms and %v in this one, lapsed is %v", counted, watched, lapsed)
				}
				for _, note := range timers.worthNoting([]*catalog.Lease{held}) {
					held = note
				}
			}
			counted += length.Truncate(silenceStep)
		}
	}
}
