# A store that was drained while it was away could be removed with the last honest copy

**How it showed.** One store forged a frame while the slab's other two were away, and [repair copied the forgery](unconfirmed-repair-spreads-a-forgery.md).
The operator drained and removed the two, which the cluster allowed at once. Their disks had the only true bytes, and a removed store is never let back in.

**Cause.** A drain counted the listed copies on a store, and not the kept ones.

**Fix.** It counts both. A store that is up compares its kept copies within seconds. A dead one never will, and must still be removable. So if a draining store is down, or has not
compared them in ten minutes, a repacker [rescues](stopped-home-stops-repair.md) the files of those slabs, also while repacking is paused. It verifies each frame by its MAC.
If all are true, the slab is deleted and the drain ends. If not, the slab stays, and the drain waits for the store as it does for any last copy.

**Tests.** In `maintenance/repair`: `TestAStoreThatIsAwayIsNotRemovedWithACopyThatIsStillNeeded`, which fails without the fix, and
`TestDeadStoresWithKeptCopiesCanBeRemovedWhileRepackingIsPaused`, which shows that no drain is stuck by it.

**Cost.** Removing dead stores rewrites each slab that had lost all the copies that it could spare, and needs a running repacker. After the loss of one rack of three, that is
all erasure-coded data. Only the removal waits for that, and not the repair. Repackers may ask for the slabs with kept copies.
