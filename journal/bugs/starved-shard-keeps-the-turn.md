# One shard without room kept the other shards of a full cluster from repacking

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A shard's swaps found no emergency space, and those of another, which would have fitted, were never tried.

**Cause.** Shards take turns in a full cluster, and one kept its turn for as long as it lacked room.

**Fix.** It gives up the turn after 80 s, by when it has also tried copies in place of stripes.

**Tests.** `TestAShardWithoutRoomLetsTheOthersOfAFullClusterRepack` in `maintenance/reclaim`.

**Cost.** None.
