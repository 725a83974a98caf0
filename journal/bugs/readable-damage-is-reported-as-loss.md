# Damage that could be read around was reported as loss

**Found by** a review of the fix of [fsck-clean-with-lost-data](fsck-clean-with-lost-data.md).

**How it showed.** In a full cluster, each copy of a slab had a bad sector in another frame. All reads worked, but the status
and the alert called the slab unreadable. And with repacking paused, fsck counted three missing chunks where one was lost.

**Cause.** A meta node may not read slabs, so only a repair told it whether damaged copies cover for each other, and a full
cluster makes none. fsck counted extents by slab, and did not know where in the slab they lie.

**Fix.** If a repair does not get far enough to tell, one of the slab's own stores gathers every frame as for a new copy, and writes
nothing (`Repairer.survey`). fsck surveys the suspects first. Its audit then returns the extents in the slabs that have lost a frame, and it reads
each. Those that can be read count as under-replicated.

**Tests.** `TestScatteredDamageInAFullClusterIsNotCalledUnreadable` and `TestFsckCountsOnlyTheChunksThatALostFrameIsIn` in `maintenance/repair`.

**Cost.** A field each in `FetchRequest` and `Audit`. Such a slab is read once more in each round of the suspects, and by fsck.
