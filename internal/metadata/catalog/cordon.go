package catalog

import "slices"

// cordonStores closes stores to new copies. A writer with an old roster may still
// choose a store that is being drained; only after this commit does a count of
// the copies there prove that there will never be more.
func (t *slabTable) cordonStores(c *CordonedStores) {
	if c.RosterVersion > load[CordonedStores](t.r, cordonedSpace.key()).GetRosterVersion() {
		save(t.w, cordonedSpace.key(), c)
	}
}

// giveUpCordons lets those of any roster take their place.
func (t *slabTable) giveUpCordons() {
	save(t.w, cordonedSpace.key(), &CordonedStores{Stores: load[CordonedStores](t.r, cordonedSpace.key()).GetStores()})
}

func (t *slabTable) cordoned(copies ...*Copy) bool {
	stores := load[CordonedStores](t.r, cordonedSpace.key()).GetStores()
	return slices.ContainsFunc(copies, func(c *Copy) bool {
		_, found := slices.BinarySearch(stores, c.GetStore())
		return found
	})
}
