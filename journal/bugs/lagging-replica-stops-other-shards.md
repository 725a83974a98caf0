# A stopped shard whose last replica lags keeps whole shards from restarting

This is open, because every way to mend it lets old metadata start.

**How it showed.** An independent review had one of six meta nodes miss a write. Then the power failed, and the two other replicas of that shard stayed down. Shards with all their replicas did not start either.

**Cause.** While all replicas of some group that answer are behind the stores, no group starts on restarted replicas. They may all come from one backup, in which the others merely look current because they were idle.

**Why it stays.** Compare two histories, in which meta-6 holds shard 5 together with meta-1 and meta-2:

1. meta-6 goes down, and shard 5 takes a write. The power fails, and meta-3 to meta-6 return.
2. meta-6 goes down, and all machines are copied. Shard 5 takes a write. All machines are put back to the copy, and meta-3 to meta-6 start first.

The stores have seen the write in both, meta-6 lacks it, and no folder is behind its marks. The nodes that are up cannot tell which has happened. If their shards start in the second, they take writes and begin a timeline on folders that the operator
is about to replace by the right ones, and those writes are lost. That is [idle-group-starts-from-backup](idle-group-starts-from-backup.md) for whole machines, which is worse than waiting.

Three other rules fell to that history, on paper:

| rule | what is wrong with it |
|---|---|
| A group is outdated only if a majority of its replicas is behind | The first version of the witnesses did so, and failed 9 of 500 seeds ([witnesses](../witnesses.md)). |
| A replica that is not behind its own marks merely lags | Marks go back with the machine. |
| Each meta node keeps the stores' points of all groups, to show that its folder is later than the write | A busy shard always has a write that the stores know of and those nodes do not yet. If any point that the replica lacks will do, a copy taken while it lagged passes. |

So the cluster waits. The status says why and advises starting the meta nodes that are down, one of which is enough.

**Tests.** `TestAWholeShardRestartsBesideOneWhoseLastReplicaLags` is expected to fail. Its control passes.

**Cost.** None, as nothing has changed.

**Review.** The argument was read, and no fault was found in it. No other rule was tried.
