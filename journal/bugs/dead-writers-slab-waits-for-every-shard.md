# A dead writer's slab was not repaired while any shard was down

**How it showed.** A gateway died with a slab open, and an unrelated shard was down. When a store of that slab died too, its
copy was not replaced until the shard returned.

**Cause.** A slab is repaired only once it is closed, at a length that covers every commit. Without the silent shard's
answer, only the writer knew such a length.

**Fix.** The reclaimer ends the appends of the slab's copies, and takes the length from them (`inventory/measure.go`). A chunk
is committed only once every copy has it, so that covers the silent shard, even if the writer is still alive. A length that
is too short would cut off bytes. So it takes two copies whose stores have not restarted since the slab began, or else all
three in agreement. The slab's deletion still waits for the silent shard.

**Tests.** `TestADeadWritersSlabIsRepairedWhileAnotherShardIsDown` and `TestADeadWritersSlabKeepsAStoppedShardsBytes` in
`maintenance/repair`, `TestNoOldOrSingleCopyDecidesASlabsLength` in `maintenance/inventory`, and `WITHOUT_STOPPING_THE_COPIES`
in the slab model.

**Cost.** One field in `store.CopyInfo` and one in `CloseSlab` (protocol 3). Bytes at the end of such a slab that nobody committed stay until the
slab goes.

**What remains.** If two of the slab's stores have restarted or died as well, and the three do not all answer alike, the slab
waits for the shard: those that answer may have old disks. And a dead writer's slab is closed only after its lease has
lapsed, which takes 45 s under one leader in each running shard.
