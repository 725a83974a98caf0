# A dead writer's slab waits for a stopped shard if its copies do not show its length (open)

**How it showed.** A gateway and all three stores of its open slab lost power, and an unrelated shard did not come back. When the
stores then died one after another, the slab was not repaired, and a file of a running shard was lost with the third.

**Cause.** A slab is repaired only once it has a length, and sealing cuts off what lies behind that. Only the stopped shard, the
dead writer or a copy that has lost nothing knows a length that covers that shard's commits. A restarted store may have an old
disk, and a store that is alone may be lying.

**Fix.** None. [An attempt](dead-writers-slab-waits-for-every-shard.md) believed three restarted stores that agreed, and cut
acknowledged bytes off their own disks when those came back. So here the cluster waits. A fix needs a length that the late
shard can still raise, and seals, repairs and sweeps that keep every longer copy until then.

**Tests.** `TestADeadWritersSlabIsRepairedAfterAPowerCutThatAShardDoesNotSurvive` in `maintenance/repair` is expected to fail.

**Cost.** None.

**What remains.** All of it, while repacking is paused or has no room, or the slab is an upload's. Otherwise repacks move the
running shards' bytes out of the slab.
