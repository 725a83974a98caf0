# A full cluster of logs used up its emergency space without freeing a slab

**Found by** the review of 0742b95.

**How it showed.** The stores were full of logs that had grown side by side. A third or more were deleted while the repacker
was away for a minute. The stores then got fuller, and writes got 507 for good.

**Cause.** Many slabs were marked for evacuation at once, and the repacker worked file by file. So it took a little out of
each, and emptied none.

**Fix.** In a full cluster the queues move only staged bytes, for which room is reserved. One repacker empties the wasteful
slabs one at a time (`repack/full.go`). It finds a slab's files by its back-references, and moves nothing else. It begins
with the slab in which least lives, so a half emptied one can be finished after a restart. It waits when the room runs out,
and passes over a slab that it cannot read or whose files keep changing.

**Tests.** `TestDeletingSomeLogsMakesRoomInAFullCluster` in `maintenance/reclaim`.
`TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts` in `test/lifecycle` has real processes and slabs of the real size.

**Cost.** A full cluster makes room at the speed of one repacker. Protocol: a new query `residents`; `wasteful` is asked by
repackers, and returns a whole page.

**Review.** The test on real processes fails without the fix: the first new write gets 507 for three minutes. Room also came
back with eight shards, and with multipart files that were open, complete or renamed. The fix had caused
[cut-off-repacker-keeps-cluster-full](cut-off-repacker-keeps-cluster-full.md), so the repackers now take turns.
