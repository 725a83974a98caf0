# A restarted root group forgot a stopped shard's bytes

**Found by** a review of [the fix for stopped shards](quota-forgets-a-stopped-shard.md).

**How it showed.** After a power cut from which one shard did not return, a bucket grew past its quota by what that shard held.

**Cause.** The root group's replicas kept the shards' last reports only in memory.

**Fix.** A shard's leader commits its bytes of the buckets with a quota to the root group, beside the roster. That was rejected at first, as it would write every second. It now does so only when they have moved by a hundredth of the shard's share of the quota, or it has become the leader. The copies of each report for all replicas are gone.

**Cost.** At most one commit a second from each meta node, and about a hundred for each shard while a bucket fills.

**Tests.** `TestAQuotaCountsAStoppedShardAfterTheRootGroupRestarts`, `TestAQuotaCountsAStoppedShard`.
