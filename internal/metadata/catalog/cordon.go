package catalog

import "slices"

// cordonStores closes stores to new copies. A writer with an old roster may still
// choose a store that is being drained; only after this commit does a count of
// the copies there prove that there will never be more.
func (s *Shard) cordonStores(c *CordonedStores) {
	if c.RosterVersion > load[CordonedStores](s.r, cordonedSpace.key()).GetRosterVersion() {
		save(s.w, cordonedSpace.key(), c)
	}
}

func (s *state) cordoned(copies ...*Copy) bool {
	stores := load[CordonedStores](s.r, cordonedSpace.key()).GetStores()
	return slices.ContainsFunc(copies, func(c *Copy) bool {
		_, found := slices.BinarySearch(stores, c.GetStore())
		return found
	})
}
