# `quarry recover` could not start a backup from before replicas had moved

**Found by** the review of 0742b95.

**How it showed.** An independent review drained a meta node, or left it down for 80 seconds, and then restored all meta nodes from an earlier backup. `quarry recover` failed each time, and the status said "electing a leader" for ever.

**Cause.** By the roster in its identity the node had left its groups, so its restored replicas had no vote. Three restarted replicas need all three votes. Nobody got them, so nobody asked the stores, and there was no objection to override.

**Fix.**

- A replica without a vote now asks the witnesses itself, if a quorum of its old members is in contact. If no replica of its group is current, it reports the objection. So the status says that the folders are an old copy.
- Once the operator has accepted the loss, and until the root group answers, a node has its vote in the root group whatever its roster says. The recovered roster then gives the shards their old voters back. No shard's vote is ever overridden, so former members cannot revive a shard beside its present ones while the root group runs.
- Meanwhile each meta node asks all others for that roster every second, as the root group may be back on other nodes.

Without the operator's word, the rules of elections are unchanged.

**Tests.** `TestRecoverStartsABackupFromBeforeReplicasMoved` on real processes. `TestOneRecoveryStartsABackupWhereverTheReplicasHaveMovedSince`: drains, an outage, and changes of the number of replicas, each with old folders and with old machines.

**Cost.** None.

**What remains.** As the runbook says, the backup must be later than the last addition or removal of a meta node.
That is no promise which is broken, so no test is marked for it. An earlier backup's groups have a member that was removed, and three restarted replicas need all three votes: to count that node would let a removed one back in,
and to go on without it would lose whatever only it and one other had. The groups wait and say so, and nothing wrong is served.

**Review.** The reproduction passes. A backup from before a meta node's removal, which the runbook rules out, was tried with three replicas. Groups that had a replica on that node wait for it, and the status
says so. That now holds even if its machine is restored too: the recovery [shuts it out again](recover-revives-revoked-access.md), and a shard that has not elected a leader by then stays down.
