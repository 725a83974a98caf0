# Repairs and drains tried a nearly full store for ever

**Found by** the review of 0742b95.

**How it showed.** A copy rotted on a store with less room than the slab was long. Repair chose that store 373 times in
20 minutes, though another had room. A drain did the same with its first choice.

**Cause.** The choice is the old store, or the nearest in a ring, whenever its circuit breaker is closed. A failed fetch
opened that for a second, and the next attempt came after three.

**Fix.** A store on which a slab did not fit is a last resort for ten minutes, for slabs of that length or more. So is,
for all slabs, a store on which three fetches in a row have failed otherwise. It is still tried if no other store can
take the copy (`repair/targets.go`).

**Tests.** `TestARepairThatDoesNotFitItsOldStoreGoesToAnother` and `TestADrainGoesOnOnceItsFirstChoiceHasFilledUp` in
`maintenance/repair`.

**Cost.** A copy may share a rack with another for a while, or leave its copy set, where its first choice would have
worked the next time.

**Review.** By reading: a store that is passed over is still chosen if no other will do, so no repair is lost to it.
