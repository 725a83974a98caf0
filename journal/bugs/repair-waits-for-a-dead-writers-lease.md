# Repair waited for a dead writer's lease

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** After a store had lost its disk, some slabs stayed under-replicated for as long as meta nodes kept
failing, and 45 s more.

**Cause.** A killed gateway or repacker had left them open. They closed only when its leases had lapsed, and each new leader
starts those timers again.

**Fix.** Repair forces the fences of an open slab that has lost a copy, in every shard that may name it, exactly as a renewal
without the slab would. The reclaimer then closes it as usual, at the end of what the shards have committed.

**Tests.** `TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses` and `TestADeadRepackersSlabIsRepairedBeforeItsLeaseLapses` in
`maintenance/repair`.

**Cost.** A live gateway may have to stage a few small writes again, and a live repacker may have a swap refused. One field in
`Fence` (protocol 3, data format 7).

**What remains.** While a shard is down, the slab may have to wait, and [its files are moved instead](unmeasured-slab-waits-for-a-shard.md).

**Review.** The first fix closed a gateway's slab at the length of its copies, and asked no shard. An independent review lost
acknowledged bytes with that: three stores started on backups from the slab's middle, repair took their length, and their own
disks were cut to it when they came back (`TestOldDisksThatAgreeDoNotCutAnOpenSlab`). Hence the forced fences for all slabs. Also, a
renewal that arrived late after a forced fence fenced the writer's other new slabs, which would have failed their uploads
(`forced_fence_spares_other_slabs`). A writer that was only paused goes on (`TestAPausedWriterGoesOnAfterItsSlabWasFenced`).
