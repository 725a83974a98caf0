# QuarrySlabsUnreadable stayed silent when every copy of a slab was damaged

**Found by** the review of 0742b95.

**How it showed.** All three copies were damaged at one offset and reads failed, but `quarry_repair_unreadable_slabs`
stayed 0.

**Cause.** The number came from the scan alone, which compares sizes.

**Fix.** A suspect counts as unreadable, in the metric and the status, if too few of its copies verify and it could not
be repaired.

Slabs whose records are gone, which the status names, had no metric at all. They now have `quarry_node_lost_slabs`, and
the alert `QuarrySlabsLost`.

**Tests.** `TestASlabThatNobodyCanReadCountsAsUnreadable` in `test/monitoring`;
`TestALostFrameOfOneFileKeepsNoOtherInItsSlab` in `maintenance/repair`.

**Cost.** In a full cluster, a slab whose copies are all damaged counts even if they cover for each other, because only
a repair would find that out. fsck tells the two apart.

**Review.** With bad sectors in different frames of copies and of stripes, fsck reports damage and no loss. Where the report
is worse than the truth, that is [an open bug](readable-damage-is-reported-as-loss.md).
