# Meta nodes in 1 GiB were killed, and then again by each replay

**Found by** an outside test of the limits.

**How it showed.** Small appends to 150,000 files got most meta nodes killed within 90 s. Each restart replayed the same log and was killed again, also without any load.

**Cause.** Only the garbage collector knew of the cgroup's limit. The hot table, the caches, the write-back buffers, the log in memory and the index of receipts kept their sizes, or had no bound at all.

**Fix.** Each takes a share from [one table](../one-budget-of-memory.md). The log that the store has not flushed now has a bound: a checkpoint comes early at half of it, and beyond it
a leader holds commands back and a follower drops entries. Receipts' tables beyond their share lie in mapped files. What open views keep alive of the hot table counts too.
Each shard also kept a fixed number of decoded records and of changed names, which now shrink with the number of shards.
A replay applied 4 MiB of each group at once, and kept every file of those decoded. Long runs now share a bound.

**Tests.** `TestALogKeepsToItsShareWhileItsStoreIsNotFlushed`, `TestWhatOpenSnapshotsKeepIsBounded`, `TestTablesBeyondAPoolsBytesLieInFiles`, `TestAReplicaKeepsToItsPartOfItsNodesMemory`, `TestAReplayInLittleMemoryGoesInShortRuns`.

**Cost.** In 1 GiB about 31,000 files stay hot, not 150,000. The same load then ran for three minutes at about 700 MiB. It served a half to a quarter of what nodes without a limit do.
