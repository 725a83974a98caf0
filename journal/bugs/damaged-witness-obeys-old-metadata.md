# One wrong bit made a store vouch for old metadata

**Found by** the review of 0742b95.

**How it showed.** An independent review flipped a bit in one store's `WITNESS`, and started the meta nodes on a backup. The store counted towards the majority that let them start, and deleted the last copy of a permanent file for them.

**Cause.** A store whose record was damaged or missing started as one that had seen nothing, although it was full of slabs.

**Fix.** The store keeps the record twice, writes it before it takes its first slab, and mends a bad copy when it starts. If it has slabs and neither file, its record is marked as partial.
It then counts as absent at an election until it has a point of every group, so a majority of the other stores must vouch for the leader that it then follows.
Old folders alone are now also stopped by [the marks](recent-meta-backup-loses-writes.md).

**Tests.** `TestAStoreWithADamagedWitnessFileVouchesForNothing`, in which whole machines go back, and `TestAStoreThatHasLostBothRecordsCountsAsAbsent`.

**Cost.** Two more fsyncs on a store each time that it is told of a change, and one more small file. `Points` has a new field.

**What remains.** If whole meta machines go back, and the only store that knew better loses both files, nothing is left that could tell.

**Review.** The reproduction passes, and both tests roll the identities back, so that they rest on the stores. Reading the order of the two writes found nothing.
