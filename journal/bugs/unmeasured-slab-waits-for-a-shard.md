# A dead writer's slab waited for a stopped shard if its copies did not show its length

**Found by** someone who is not recorded. It was first noted as what remained after the fix of [dead-writers-slab-waits-for-every-shard](dead-writers-slab-waits-for-every-shard.md).

**How it showed.** A gateway and all three stores of its open slab lost power, and an unrelated shard did not come back. When the
stores then died one after another, the slab was not repaired, and a file of a running shard was lost with the third.

**Cause.** A slab is repaired only once it has a length, and sealing cuts off what lies behind that. Only the stopped shard, the
dead writer or a copy that has lost nothing knows a length that covers that shard's commits. A restarted store may have an old
disk, and a store that is alone may be lying. [An attempt](dead-writers-slab-waits-for-every-shard.md) believed three restarted stores that agreed, and cut
acknowledged bytes off their own disks when those came back.

**Fix.** The slab still waits, uncut and unsealed, but the running shards' files do not. Their extents are known, so the
[rescue](stopped-home-stops-repair.md) moves them out of a slab that is open and has lacked a copy for 45 s. It does the same after two minutes for a slab that is closed
and not sealed, which covers a length that a lying store has made too long. The watch outlasts the outage, so the shard that was down gets its files out of that too.

**Tests.** In `maintenance/repair`: `TestADeadWritersSlabIsRepairedAfterAPowerCutThatAShardDoesNotSurvive`,
`TestARescueFromAnUnmeasuredSlabKeepsAStoppedShardsBytes`, `TestASlabThatALyingStoreMadeTooLongIsRescuedForEveryShard`. Each fails without the fix.

**Cost.** That of the rescue.

**What remains.** The stopped shard's own bytes in the slab get no new copy until that shard is back.

**Review.** It shares [that of the rescue](stopped-home-stops-repair.md).
