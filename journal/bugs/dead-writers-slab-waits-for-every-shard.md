# A dead writer's slab was not repaired while any shard was down

**Found by** [an earlier review](../bugs-found-by-review.md), which left it. The review of 0742b95 listed it again.

**How it showed.** A gateway died with a slab open, and an unrelated shard was down. When a store of that slab died too, its
copy was not replaced until the shard returned.

**Cause.** A slab is repaired only once it is closed, at a length that covers every commit. Without the silent shard's
answer, only the writer knew such a length.

**Fix.** The reclaimer ends the appends of the slab's copies, and takes the length from them (`inventory/measure.go`). A chunk
is committed only once every copy has it, so that covers the silent shard, even if the writer is still alive. A length that
is too short would cut off bytes. So it takes two copies whose stores have not restarted since the slab began, or one such
copy and another that agrees. The slab's deletion still waits for the silent shard.

**Tests.** `TestADeadWritersSlabIsRepairedWhileAnotherShardIsDown` and `TestADeadWritersSlabKeepsAStoppedShardsBytes` in
`maintenance/repair`, `TestNoOldOrSingleCopyDecidesASlabsLength` in `maintenance/inventory`, and `WITHOUT_STOPPING_THE_COPIES`
in the slab model.

**Cost.** One field in `store.CopyInfo` and one in `CloseSlab` (protocol 3). Bytes at the end of such a slab that nobody committed stay until the
slab goes.

**What remains.** A slab whose copies do not show a length waits for the shard, and [its files are moved instead](unmeasured-slab-waits-for-a-shard.md). One
without a lost copy is closed only after its writer's lease has lapsed, which takes 45 s under one leader in each running shard.

**Review.** An independent review lost a stopped shard's acknowledged bytes in two ways. Three restarted stores that agreed were
believed, though all had old disks (`TestOldDisksThatAgreeDoNotCutAnOpenSlab`). And two copies whose files had been cut under their
running stores outvoted the third (`TestTwoShortCopiesDoNotCutAnOpenSlabsThird`). Neither counts any more. A shard that is cut off
rather than stopped, and one restarted store beside a dead one, were handled. One lying store cannot shorten a slab. If a
second store is dead, it can make the slab too long, so that it cannot be repaired. No byte was lost in that trial, and a repack moved the files out.
