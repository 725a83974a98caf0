# A store could keep itself from being removed

**How it showed.** It claimed to hold an exabyte, and every drain was refused for lack of room.

**Cause.** `checkRoom` believed the leaving store's report.

**Fix.** The bytes that must move come from the shards' records alone. If those cannot all be read in time, the share of the bins that was read scales them.
A negative amount makes a report void, and a huge one is capped, so no store's number cancels or overflows the others' room.

**Tests.** `TestAStolenStoreCannotVetoItsRemoval`, `TestNonsenseEndsNoNodeAsAnAnswer`.

**Cost.** Slabs that are still open have no length in their records, and are left out of the estimate.

**What remains.** In a cluster with fewer than three racks, a store that claims a rack of its own is drained only once another store has been added in a new rack. The refusal says so.
