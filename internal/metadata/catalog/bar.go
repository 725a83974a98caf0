package catalog

import "slices"

// barStores closes stores to new copies. A writer with an old roster may still
// choose a store that is being drained; only after this commit does a count of
// the copies there prove that there will never be more.
func (s *Shard) barStores(c *BarredStores) {
	if c.RosterVersion > load[BarredStores](s.r, barredSpace.key()).GetRosterVersion() {
		save(s.w, barredSpace.key(), c)
	}
}

func (s *state) barred(copies ...*Copy) bool {
	stores := load[BarredStores](s.r, barredSpace.key()).GetStores()
	return slices.ContainsFunc(copies, func(c *Copy) bool {
		_, found := slices.BinarySearch(stores, c.GetStore())
		return found
	})
}
