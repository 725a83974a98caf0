# Usage and quotas

## The problem

One team could fill a shared cluster, and only `quarry du`, which lists every name, could say who had. A bucket's files are spread over all shards, so
no shard knows its size. The figure had to cost an append next to nothing, include what earlier releases had stored, and never drift.

## Counting

Only the last of these was built. The others were judged on paper.

| option | why not |
|---|---|
| Scan all entries every so often | It cannot drift, but a shard has 5 million files at the target, so the figure would be minutes old |
| Count in a leader's memory, from a scan at each election | The same scan would follow every fault, just when the cluster is short of time |
| Add and subtract in each command, as the summary's totals do | A file's bucket follows from its links and their guest flags, which several commands change. One forgotten place would be wrong for ever |
| **Add each entry's difference as it is written back** | Chosen. There is one place, and no command knows of it |

Replicas write back at different moments, so no command may read these sums. Old files are counted behind a cursor that moves through the log. A step of that count first
settles the entries that have not been written back, or it would count them twice. Sums have 128 bits, since 8,192 sparse files of the largest size overflow an int64.

## Telling the shards

| option | why not |
|---|---|
| Give each shard a share of the quota | One large log lies in one shard |
| A flag in the bucket's settings | Each change would send the roster to every node, and have each save it. A bucket with a TTL can cross its quota every few seconds |
| Gateways refuse | They cannot tell whether a put grows a file, or whether a request is a repeat |
| Ask all shards for each `GET` | Exact, but a backup reads every bucket in every round, and one stopped shard would hide the rules |
| **Reports to the root group's leader, and a list of full buckets in each shard's log** | Chosen. A meta node makes one call a second. Stores and gateways make none |

The root group's leader takes one call a second from each meta node, as it does for their heartbeats. The list names the quota that a bucket has reached, and a shard compares that
with its own copy of the setting. So a raised quota holds as soon as it is answered.

## What counts

- The trash and unfinished uploads count against the quota. Otherwise a key could fill the cluster by putting one name again and again.
- The write that crosses the limit succeeds. To refuse it, every shard would need the bucket's present total, and so a commit each second.
- `/metrics` needs no token, and was promised to name no bucket. So it names only those to which the operator has given a quota.
- A bucket's own admin could have dropped its quota by deleting the bucket and making it again. That is refused.
- A restore sets quotas last, because a bucket may have been beyond its quota when it was backed up.

## Measurements

All are from three cores of a machine that was busy with other work.

`BenchmarkApply` in `metadata/meta`, alternately before and after:

| | before | after |
|---|---|---|
| µs of CPU an append, written back after each round | 8.2, 9.9, 8.7 | 10.8, 10.9, 8.4 |
| the same, after 200 rounds (the other runs were cut off by a timeout) | 6.7, 5.9 | 6.4 |
| allocations; bytes in the log | 5.87; 89.9 | 5.87; 89.9 |

The times are too noisy to show a few percent. A profile of the first case, which is the worst, has about 2 % of its samples in the counting, and 0.1 % in the check of the quota.

On a cluster of 64 shards:

- Six times each, writes were refused 0.7 to 1.2 s after the bucket had filled, and taken again 0.5 to 1.1 s after a delete.
- Each meta node was paused for 5 s in turn, and then one was killed, under appends. None of 3,554 appends to a full bucket got through.
  In another bucket the usage never fell and never ran ahead in 152 looks, and ended at exactly the 177,860 acknowledged bytes.
- `GET /v1/buckets/{bucket}` takes 1 ms, and `quarry bucket usage` 0.23 s for 503 buckets.
- With 500 buckets of 100 files, the idle meta nodes together used 0.14 cores, and 0.07 without them. Reports are sent whole, so that grows with buckets times shards.
  The pause between reports then grows to 3 s. With thousands of buckets, sending only what has changed would be the next step.

## A mistake

The Go client took the 507 for an unknown outcome, like any other 5xx, so `quarry put` exited with 7. A gateway that is in doubt answers 503, so `quota_exceeded` is now taken as certain.
