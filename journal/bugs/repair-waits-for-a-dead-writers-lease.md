# Repair waited for a dead writer's lease

**How it showed.** After a store had lost its disk, some slabs stayed under-replicated for as long as meta nodes kept
failing, and 45 s more.

**Cause.** A killed gateway or repacker had left them open. They closed only when its leases had lapsed, and each new leader
starts those timers again.

**Fix.** Repair closes an open slab that has lost a copy, at the [length that its copies
show](dead-writers-slab-waits-for-every-shard.md). The fences follow later, and only the deletion waits for them. A pack slab
needs only its home's fence, so repair forces that one, exactly as a renewal without the slab would.

**Tests.** `TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses` and `TestADeadRepackersSlabIsRepairedBeforeItsLeaseLapses` in
`maintenance/repair`.

**Cost.** Bytes at the end of such a slab that nobody committed stay until the slab goes. A live repacker may have a swap
refused. One field in `Fence` (protocol 3, data format 7).

**What remains.** A gateway's slab still waits for the lease if its copies do not show a length, or while a shard is down.
