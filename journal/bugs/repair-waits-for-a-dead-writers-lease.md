# Repair waited for a dead writer's lease

**How it showed.** After a store had lost its disk, some slabs stayed under-replicated for as long as meta nodes kept
failing, and 45 s more.

**Cause.** A killed gateway had left them open. They closed only when its leases had lapsed in all shards, and each new
leader starts those timers again.

**Fix.** Repair closes an open slab that has lost a copy, at the [length that its copies
show](dead-writers-slab-waits-for-every-shard.md). The fences follow later, and only the deletion waits for them.

**Tests.** `TestADeadWritersSlabIsRepairedBeforeItsLeaseLapses` in `maintenance/repair`.

**Cost.** Bytes at the end of such a slab that nobody committed stay until the slab goes.

**What remains.** A dead repacker's slab still waits for its lease, in its one shard: its closing must also find the gaps. So
does a slab whose copies do not show a length, or any while a shard is down.
