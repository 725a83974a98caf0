# What the fixes cost

Each file in [bugs](bugs) names the cost of its own fix in availability, format and protocol. This entry has the speed of all of them together.

0742b95, before the fixes, ran alternately with 8d8e331, three times each, on one virtual machine of 32 cores with one disk:

    scripts/bench.sh appends --rate 5000 --duration 15s --quick
    scripts/bench.sh appends --rate 40000 --duration 15s --quick
    scripts/bench.sh writer --duration 5s

| | 0742b95 | 8d8e331 | of the medians |
|---|---|---|---|
| 5,000 a second: an append's p50, ms | 5.8, 5.3, 5.1 | 6.8, 6.3, 5.8 | +19 % |
| its server CPU, µs | 550, 490, 472 | 582, 533, 503 | +9 % |
| 40,000 a second: an append's p50, ms | 13.6, 10.1, 9.8 | 13.0, 11.8, 11.8 | +17 % |
| its server CPU, µs | 217, 170, 166 | 193, 191, 192 | +13 % |
| a read's first byte beside that, p50, ms | 4.4, 3.4, 3.3 | 3.9, 3.5, 3.5 | +4 % |
| a lone writer's p50, ms | 2.6, 1.8, 1.7 | 2.3, 2.5, 2.8 | +42 % |

No request failed. The host withheld 47 core-seconds from the first run of 0742b95, whose figures are high, so most of the ranges overlap.
A lone writer's extra 0.7 ms is about one fsync of that disk. That fits [the second fsync of a commit](bugs/recent-meta-backup-loses-writes.md), which
keeps the log's end with the node's identity. The fixes were not timed one by one, and the highest settled rate was not measured again.

The protocol's version went from 1 to 2, and the format of the data folders from 5 to 6. Older nodes and folders are refused, and left untouched.

## Telling the stores, and MACs

389eabe, which has the fixes above, then ran alternately with 2d1a45d in the same way. That [tells the stores of each change before its answer](bugs/recent-meta-backup-loses-writes.md),
[confirms the leader before it stamps a change](bugs/suspended-leader-expires-files-early.md), and [has a MAC for each frame](bugs/store-alters-files.md).
The first command ran for 10 s, and `scripts/bench.sh large` was added.

| | 389eabe | 2d1a45d | of the medians |
|---|---|---|---|
| 5,000 a second: an append's p50, ms | 6.6, 5.9, 6.7 | 10.2, 11.1, 9.5 | +55 % |
| 40,000 a second: an append's p50, ms | 12.9, 11.2, 11.6 | 15.8, 17.9, 15.0 | +36 % |
| a read's first byte beside that, p50, ms | 3.7, 3.3, 3.5 | 3.6, 3.9, 3.4 | +2 % |
| a lone writer's p50, ms | 2.7, 3.1, 2.9 | 3.9, 3.9, 4.1 | +35 % |
| large puts, MB/s | 889, 800, 749 | 839, 714, 707 | -11 % |
| large reads, MB/s | 4,798, 4,773, 4,716 | 4,703, 4,469, 4,561 | -4 % |
| the machine's CPU over all four commands, s | 539, 499, 517 | 710, 735, 696 | +37 % |

No request failed. All nodes share one disk here, so each added fsync also slows the others. A meta node's log grew from about 360 to 510 bytes for each append, against 0742b95.

The protocol's version went to 3, the format of the data folders to 7, and that of identities and `authority.json` to 3.

## Rebalancing, budgets and large sizes

The format of the data folders went to 8: a shard [sums its bytes on each store](bugs/store-draws-others-copies.md), and [marks files with many names](bugs/many-names-outgrow-the-budget.md).
A batch of appends to such files takes more commits. A disk that alone is larger than all others is now filled later.
A rename that [gives way to another](bugs/crossing-renames-time-out.md) may try for 40 s instead of 20, and a [snapshot to a silent follower](bugs/one-lost-page-restarts-a-snapshot.md) for 20 s instead of 10.

## Ending access

Not measured. Each roster that a store or a repacker is sent has [the keys' ids under seal](bugs/recover-revives-revoked-access.md): 24 bytes for each key, and one encryption for each answer that has a roster.
While a replica of the root group is silent, or if there is only one, each node [also asks five stores](bugs/removed-meta-nodes-vouch-for-each-other.md) every five seconds. In return a node that reaches only one meta node serves again.
The descriptions of a cluster [list its removed gateways](bugs/removed-gateway-passes-for-its-host.md), in a field that older programs ignore.

## Rescues

[Rescues](bugs/stopped-home-stops-repair.md) add two queries to protocol 4, and send nothing while all shards are up and no store is draining. A pause of repacking does not stop them.
[Removing dead stores](bugs/removal-gives-up-kept-copies.md) waits until a gateway has read every copy of each slab that was repaired without a second source, and adds a command and `copies_kept`. Neither was timed. In such a slab, each copy that is moved or replaced later stays until it has been compared with its successor.

## The edges of a rollback

None of this was measured. A round of reads [asks four or five stores](bugs/memory-snapshot-of-one-meta-node.md) where there are seven or more, and in a large cluster nine stores answer all meta nodes.
Raft's envelopes have 20 bytes more, and a shard's log [about 70 for each slab](bugs/rollback-reissues-slab-ids.md). Shards have [one more command](bugs/rollback-freezes-roster.md), and a fork one more file.
A restart without a majority of the stores [needs all that are not excused](bugs/restart-waits-for-dead-stores.md).


**Two clocks that part.** While a meta node is down and the others' counters have parted, a file that has expired by only one of them gets 503, also after a leap that was ridden out
before. Files and receipts that are written then are kept longer, by the distance between the clocks. There is a new kind of log entry, and entries have two new fields (format 8). No new messages.

**Clocks that were set back.** A call on buckets, keys or the cluster takes two commits instead of one, unless its gateway has lately made another. So does a put, delete or rename of a name that was written since its gateway
last heard the shard's time, while the clocks catch up and for a few seconds after a whole shard has restarted. A change is about 15 bytes longer in the log. The shard's summary and
the root group's records have new fields (format 8).

**The order of one gateway's calls.** A call on buckets, keys or the cluster has [three more fields](bugs/slow-round-trips-blur-the-order.md), and its subject's record 32 more bytes (format 8). No new messages.

**A frozen gateway.** While a gateway answers none of its requests, a Go client [asks for `/healthz`](bugs/frozen-gateway-keeps-a-request.md) up to twice a second, where a lone request asked every three seconds.
A slow request on starved gateways may move twice more than it did.

**Refused requests.** After an overload, one may wait [up to a second longer](bugs/repeats-exceed-their-rate.md) for its turn to be repeated.

**Reads and forgotten slabs.** A read of a shard that has just been changed waits until the stores have that change, which is at most a round trip and an fsync while they are sound. That holds for all files of the shard.
In the simulation, with two stores of three taking 0.3 s for an fsync, the median read of a busy shard went from 1 ms to 0.3 s, and with 0.8 s to 1 s. It stayed under 2 s, but 2,000 readers on one gateway queued for up to 6 s. None failed.
After most replicas of a shard have restarted, repackers look through the holds for a minute, and so does each that starts later. Each shard's holds are also looked through once an hour, by one or two nodes. A backlog has one more field.

## Timing 51acaee against ea7613c

Three alternating runs of each, on 32 cores of an AMD EPYC. The fixes of the last sections cost a write nothing that shows beside the spread between runs. No append failed.

| p50, ms | 51acaee | ea7613c |
|---|---|---|
| `appends --rate 5000 --duration 10s --quick` | 10.6, 9.2, 10.4 | 10.2, 9.2, 10.0 |
| `appends --rate 40000 --duration 15s --quick` | 19.3, 14.7, 18.8 | 15.6, 17.0, 16.6 |
| `writer --duration 5s` | 3.9, 3.3, 4.0 | 3.2, 3.9, 4.0 |
| the machine's CPU over all three, s | 598, 546, 575 | 566, 604, 586 |

**Stores on backups.** Each store [counts generations](bugs/wrong-folders-hours-apart.md) in two small files (format 8), with four fsyncs a minute. After three or more stores were restored or replaced within an hour,
repacks and drains may wait for the operator's word. Before, only empty folders counted.

## All of them: 0742b95 against 8169728

Three alternating runs of each, on 32 cores of an AMD EPYC, with the three commands above and `large`. No request failed. The host withheld some CPU in the first run of 0742b95.

| | 0742b95 | 8169728 |
|---|---|---|
| 5,000 a second: an append's p50, ms | 5.7, 5.5, 5.3 | 10.2, 10.0, 10.0 |
| its p99, ms | 12.7, 8.9, 8.4 | 15.1, 14.1, 14.3 |
| its server CPU, µs | 752, 651, 639 | 1,381, 1,339, 1,358 |
| a read's first byte, p50, ms | 2.5, 2.4, 2.3 | 3.3, 3.1, 3.3 |
| 40,000 a second: an append's p50, ms | 11.5, 9.9, 9.9 | 16.2, 16.3, 16.9 |
| its p99, ms | 29.1, 19.2, 18.7 | 29.8, 30.0, 30.6 |
| its server CPU, µs | 226, 197, 196 | 293, 293, 298 |
| a read's first byte, p50, ms | 3.8, 3.3, 3.3 | 5.1, 5.0, 5.2 |
| a lone writer's p50, ms | 2.2, 2.1, 2.3 | 4.2, 3.6, 4.1 |
| large puts, MB/s | 877, 837, 850 | 796, 715, 764 |
| large reads, MB/s | 4,504, 4,311, 4,715 | 4,163, 4,426, 4,475 |

The earlier steps had cost reads 2 to 4 % each. So most of their loss is new, and probably comes from waiting until the stores know of a shard's last change.

## The testers' finds

Each entry in [bugs](bugs) has its own cost. The protocol is now 6 and the format 10, and older nodes and folders are refused. These cost the most:

- [The order of requests](bugs/slow-round-trips-blur-the-order.md): a change to a name that another gateway has just written takes two or three commits, and one busy file takes fewer writes.
- [Large clusters](bugs/running-root-shifts-the-nine-stores.md): with over ten stores, a group that restarts waits for about five minutes if five of the nine that are told first are down. It did not wait before.
- [Emptied stores](bugs/rolling-restart-on-empty-folders-loses-old-files.md): once all stores have lost their folders within an hour, older packed bytes are not repacked until the operator confirms the folders.
- [A restarted store](bugs/paused-writer-commits-lost-copies.md): the writes that were under way to it are made again.
- [Racks](bugs/drain-gives-one-rack-the-majority.md): a cluster of three racks or more is not healthy while one has most of a group's replicas.
- [S3](bugs/reused-client-token-renames-again.md): a rename with an id takes three more commits, and a batch of deletions one.
- A file's version [skips ahead](bugs/recent-meta-backup-loses-writes.md) after most of its shard's replicas have restarted.

Three alternating runs of each, with the same commands. No append failed. The figures of bbaea58 are no worse than those of 8169728 above; reads and large files were not recorded.

| | 0742b95 | bbaea58 |
|---|---|---|
| 5,000 a second: an append's p50, ms | 5.5, 4.9, 4.9 | 10.1, 9.8, 9.6 |
| 40,000 a second: an append's p50, ms | 12.4, 9.0, 10.1 | 16.5, 15.9, 14.8 |
| a lone writer's p50, ms | 3.0, 1.9, 2.2 | 3.5, 3.4, 3.8 |
| the machine's CPU over all four commands, s | 535, 439, 460 | 714, 704, 681 |

## The last fixes

Three alternating runs of each again. The last fixes added nothing that shows. Only these figures were recorded, and the host withheld some CPU in the first run of each.

| | 0742b95 | 8eede47 |
|---|---|---|
| 40,000 a second: an append's p50 over the first ten seconds, ms | 12.2, 9.9, 9.2 | 22.7, 16.5, 15.4 |
| a lone writer's p50, ms | 2.2, 2.0, 1.9 | 3.6, 3.8, 3.6 |
| the machine's CPU over all four commands, s | 491, 450, 444 | 726, 709, 689 |

Their other costs are in their entries. These are the largest:

- [S3](bugs/s3-304-for-content-changed-in-the-same-second.md) answers 304 only for a later second than `Last-Modified`.
- [A paused gateway](bugs/tls-request-is-dated-by-its-clients-leaving.md) drops more of the writes whose clients did not wait, so as to undo no acknowledged one.
- [A name that many replace](bugs/often-replaced-name-starves-its-links.md) takes about half as many renames.
- [A store](bugs/removal-beside-a-dead-or-drained-store.md) is not removed beside three other emptied ones without the operator's word.
- [A store that is up](bugs/removal-outruns-the-rescue-from-a-real-disk.md) is not removed while slabs have no copy within reach.
- [A listed admin key](bugs/thiefs-keys-outbreed-their-revocation.md) can neither begin a rotation nor make another admin key for all buckets.
- [A recovery](bugs/follower-splices-across-a-recovery.md) ends all followers.

## Panels, rules that files follow, and the new order of requests

Three alternating runs of `scripts/bench.sh appends --quick` for 10 to 12 s on 32 cores. Latency is unchanged. The stores use a seventh to a fifth less CPU, and the gateway
about 4 µs more at 50,000 a second. The changes were not timed singly. The first run of 01c5657 had a busy host.

| | 01c5657 | d54ae51e |
|---|---|---|
| 5,000 a second: p50, ms | 10.3, 9.4, 10.0 | 9.1, 9.3, 9.9 |
| its server CPU, µs | 1,152, 1,016, 1,095 | 910, 919, 963 |
| 50,000 a second: p50; p99, ms | 23.7, 17.3, 17.3; 243, 31, 33 | 17.7, 18.3, 17.8; 35, 36, 32 |
| its server CPU, µs | 274, 224, 224 | 220, 223, 219 |
| 40,000 in the production shape: p50; p99, ms | 40.7, 37.6, 39.7; 72, 63, 71 | 38.4, 38.1, 37.9; 69, 65, 68 |
| its server CPU, µs | 425, 417, 420 | 409, 409, 402 |

## The summary from before [the two rounds](two-rounds.md)

The fixes made an append wait for four fsyncs in a row, where b6c3093 waited for two: its bytes, the log, the mark and the witnesses. The last three now [share a round](../journal/two-rounds.md), which the table below
does not show yet. The leader also checks its time, and every byte that is written or read is hashed for its MAC.

The commits before and after the fixes ran alternately on one machine, three times each and for 5 to 15 s. The table has the medians, and this entry every run and the steps in between.

| | 0742b95 | 8169728 | |
|---|--:|--:|--:|
| 5,000 a second: an append's p50, ms | 5.5 | 10.0 | +83 % |
| its server CPU, µs | 651 | 1,358 | +109 % |
| 40,000 a second: an append's p50, ms | 9.9 | 16.3 | +65 % |
| its server CPU, µs | 197 | 293 | +48 % |
| a read's first byte beside that, p50, ms | 3.3 | 5.1 | +53 % |
| a lone writer's p50, ms | 2.2 | 4.1 | +87 % |
| large puts, MB/s | 850 | 764 | -10 % |
| large reads, MB/s | 4,504 | 4,426 | -2 % |

A later commit, bbaea58, was timed the same way. Its three medians were 9.8, 15.9 and 3.5 ms, against 4.9, 10.1 and 2.2 for 0742b95 on that day, and the machine used 53 % more CPU.
So was 8eede47, which has nearly all the fixes: 16.5 ms at 40,000 a second and 3.6 ms for a lone writer, against 9.9 and 2.0, with 58 % more CPU.

A read of a shard that has just changed waits until the stores know of the change. So if most stores' fsyncs are slow, reads of busy shards are as slow.

All nodes shared one disk, so each added fsync also slowed the others. **The highest settled rate was not measured again,** nor was anything on separate machines. Expect it to be lower than below.

A meta node's log takes about 510 bytes for each append, where it took 360. An extent's record has 16 bytes more, and 779 for a chunk of 8 MiB. To find forgeries, a repair reads two copies and a move three.
