# Repair left old files to wrong folders

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Three stores of four started on empty folders. Old files were repacked into slabs with one copy on the fourth, [as intended](unmounted-store-disks-lose-old-data.md).
That store was then down for 75 s, or for 8 s while it was being drained. On its return it deleted all its copies, and with the real disks back all 20 old files were gone.

**Cause.** Repacks and moves knew of emptied stores, but repair did not. It made the third copy on the last of them, and nothing kept the one that it replaced.

**Fix.** Repair prefers a store that leaves the slab readable without the emptied ones. If there is none, the record [keeps](unconfirmed-repair-spreads-a-forgery.md) the replaced copy.
While a slab rests on emptied stores, no copy of it on another store is released, waived or swept (`placement.NeedsReplaced`).

**Tests.** Two more cases of `TestNoOldFileComesToRestOnWrongFolders`, in which the last real disk is away, or is drained and restarts.

The first version made `TestAReplacedCopyThatTurnsUpSavesItsSlab` fail: emptied stores were refilled in place, and the replaced copy stayed for the hour. So that preference comes before the one for a copy's own store.

`faultload` then failed: with four of twelve stores emptied, a lost store kept 88 fragments and could not be removed. A drain now has the files of such slabs [rescued](stopped-home-stops-repair.md)
into slabs that trusted stores anchor (`TestADeadStoreCanBeRemovedWhileOthersAreEmptied`).

**Cost.** Such a copy takes its room until the marks end: after an hour, or on the operator's word. A drain of its store rewrites the slab's files, and waits while no other store is trusted.
