# A stopped shard whose last replica lags kept whole shards from restarting

**Found by** the review of 0742b95.

**How it showed.** An independent review had one of six meta nodes miss a write. Then the power failed, and the two other replicas of that shard stayed down. Shards with all their replicas did not start either.

**Cause.** While all replicas of some group that answer are behind the stores, no group starts on restarted replicas. They may all come from one backup, in which the others merely look current because they were idle.

**Fix,** in part. Once a second, a meta node asks one store how far the groups of other nodes have come, and keeps that in its data folder (`meta/heard.go`).
A minority that is behind stops no other group if all other nodes that answer had heard of everything that the witnesses have seen of its group. Their folders are then later than each of those changes.
The witnesses [know of every acknowledged change](recent-meta-backup-loses-writes.md), so this lets no backup start that lacks one.

A node listens only once one of its replicas is confirmed. The first attempt did so from its start, and a backup then heard of the lost change within a moment, and started.

**Tests.** `TestAWholeShardRestartsBesideOneWhoseLastReplicaLags` and `TestABackupThatWasTakenWhileAReplicaLaggedStartsNoShard`.

**Cost.** Only with more meta nodes than replicas: a call a second, and a small file `log/HEARD` that is replaced each second while other groups change. A field in a message.

**What remains.** The shard may have had a change so shortly before the power cut that the others had not heard of it, as a busy one always has. Compare two histories, in which meta-6 holds shard 5 together with meta-1 and meta-2:

1. meta-6 goes down, and shard 5 takes a write. The power fails at once, and meta-3 to meta-6 return.
2. meta-6 goes down, and all machines are copied. Shard 5 takes a write. All machines are put back to the copy, and meta-3 to meta-6 start first.

The stores have seen the write in both, meta-6 lacks it, no folder is behind its marks, and none has heard of it. The nodes that are up cannot tell which has happened. If their shards start in the second, they take writes and begin a timeline on folders that the operator
is about to replace by the right ones, and those writes are lost. That is [idle-group-starts-from-backup](idle-group-starts-from-backup.md) for whole machines, which is worse than waiting.
Only a write on every meta node inside each commit of any shard would tell the two apart.

Two other rules fall to that history:

| rule | what is wrong with it |
|---|---|
| A group is outdated only if a majority of its replicas is behind | The first version of the witnesses did so, and failed 9 of 500 seeds ([witnesses](../witnesses.md)). |
| A replica that is not behind its own marks merely lags | Marks go back with the machine. |

So the cluster then waits. The status says why and advises starting the meta nodes that are down, one of which is enough.
`TestAWholeShardRestartsBesideABusyOneWhoseLastReplicaLags` shows it, and is expected to fail.

**Review.** Forty power cuts of six meta nodes under load all ended in a healthy cluster. By reading, mixed restores err towards waiting: one folder that has not heard of the change, or an empty one, keeps the rule from applying.

**Looked at again** when a bare majority came to elect. That changes nothing here: the marked test is the first history, and `TestABackupThatWasTakenWhileAReplicaLaggedStartsNoShard`
with whole machines is the second. The nodes that are up hold the same in both, so no rule passes both tests. Five replicas make it rarer, as three of them must then stay down.

## Two fixes, built and taken out

Each was run on both tests above, and on 20 power cuts amid four writers of the lagging shard.

| | the marked test | whole machines from a backup | cuts that stop a sound shard | a write |
|---|---|---|--:|--:|
| as it is | fails | wait | 20 | 7 ms |
| a minority that is behind always passes for lagging | passes | **take writes** | 0 | 7 ms |
| a change is answered only once all other meta nodes have noted it | passes | wait | 11 | 12 ms |

The first gives up writes. The second only passes the test: under load the stores hear of a change before the other nodes do. They would have to note it before the stores are told, so that the slowest meta node held up every commit of every shard.
The marked test now makes three writes, as it passed by chance when its one write was only a tail.
