# Appends as rows, and a leader's buffer

**The problem.** Applying took 39 µs an append on three replicas, and the aim was 10. In a profile of meta nodes that were overloaded with batches, applying was 46 %:
the change itself 22, write-backs 10, swaps 6 and decoding 4. Pebble's flushes and compactions were 8 %, queries 10 %, and the schema's checks 4 %. Allocating, spread over all of it, was 11 %.

**The roofline.** An append must read its row, probe five layers of receipts, find a name and an entry, and write 60 bytes of extent and 90 of receipt. Its swap decodes and hashes that extent.
A fifth of the appends find their file in no CPU cache, which is about ten misses. By estimate that is 1 µs on a replica, and storing adds about as much. So three replicas need 6 µs.

## What each change gains

`go test ./internal/metadata/meta -run - -bench Apply -benchtime 1x`, which now has the times and MACs of a real append, and includes the schema's check. The programs of one column ran
side by side on four cores of a machine whose other cores were busy too. Two runs of one program differ by 10 to 25 %, so trust the counts, and only the larger differences in time.

| µs an append on a leader, and on a follower | first run | second run | allocations | bytes allocated | bytes logged |
|---|---|---|---|---|---|
| before | 11.4, 5.1 (began later) | 13.0, 6.7 | 12.0, 11.5 | 1,626, 1,684 | 206 |
| rows | 11.8, 5.7 | | 9.8, 9.2 | 1,491, 1,549 | 90 |
| with less allocation, and a larger cache | | 11.0, 5.0 | 5.9, 4.4 | 995, 634 | 90 |
| with a buffer too | 9.3, 4.1 | 8.8, 5.0 | 5.9, 4.4 | 1,644, 1,193 | 90 |

In the last row followers buffer too, and the first run has the first version of the buffer.

All of them together were timed on a quiet machine of 32 cores, alternately, with `bench appends --quick --rate 200000 --batch 256 --duration 30s`. **Every run was overloaded,** with a p99 of 3 s,
so this shows capacity and no settled rate. The runs that were to time the buffer alone there ran out of time.

| | without these changes | with them |
|---|---|---|
| appends a second that got through | 126,800, 126,700, 124,000 | 149,300, 167,300, 148,400 |
| meta nodes, µs an append | 74, 71, 74 | 58, 51, 59 |

## Rows are only an encoding

`Batch.Encode` sends the first of some alike appends whole, and each further one as its differences (`catalog/rows.go`). A shard changes the first in place, row by row, and hands it to
`Shard.change`. So conditions, expiry, order and receipts exist once, and a gateway still builds ordinary commands. A lone append stays a `Change`. A test sets each field by reflection,
so a new field cannot get lost in a row. Rows save little in applying. Their gain should be in what carries the log, which was not timed alone: TLS, the write-ahead log, and less than half as many checkpoints.

Considered: a second type for appends, with flat tables of its own. The skeleton takes 0.3 µs, but every rule would be written twice. Also packed columns of protobuf, which cost more than a `Change` for
the one or two appends that a large cluster has for a shard.

## Less allocation

A follower's results are never read, so they share one piece of memory. A file's last arrival is updated in place, and swaps decode into pooled memory. A row now allocates only its name, and on a leader its result.
The other allocations come from decoding files that were not used lately, and from swaps. Refusals of attempts have an index of their own, which saves an append in a batch its second search of all receipts.

## A leader's buffer

A leader writes back for every reader, so Pebble got a hot entry a hundred times a second, and its memtable filled with versions that were dead already. A busy leader's batches now go into a `kv.Buffer`, which
overwrites in place, and reach Pebble as one sorted batch at a checkpoint. It lies under the state machine, so queries, snapshots and `fsck` needed no change, and a crash leaves a prefix of the batches, as before.

- **Followers gained nothing** (5.7 µs without it and 5.9 with it; 5.0 and 5.0). Their runs of a second already store a file once. So only leaders buffer, which takes a third of the memory.
- **Buffers on all replicas, with a cache of 192 MiB, failed `make test-memory`** at 1,040 MiB. The cache now has 160, and Pebble 200 instead of 256.
- **Buffering always** failed three tests of overload: it hid a slow store from the proposers. A group now buffers only after a second of steady load on a store that keeps up.
- *Wrong guess:* that one B-tree with the keys' first 40 bytes inline would beat a map beside a tree. It took 9.8 µs against 9.3. Now a key enters the tree only when a scan needs its kind.
- Considered: entries that stay decoded and are stored only at a swap. Views and snapshots would need versions of decoded entries, and [the collector choked](the-stall-at-210-seconds.md#the-collector) on those.

## What is left

**The aim of 10 µs was missed.** By the first table, three replicas went from 26 to 19 µs on the busy machine. A leader's profile, taken with the single B-tree, has no peak:
finding the name and the entry is 13 %, writing into the buffer 17 %, Pebble's background work 11 %, and the receipts' index 7 %.
Staged extents and receipts still reach Pebble once, and a dead page leaves a tombstone there. Next, in this order: one record for a name and its entry in the cache, prefetched for all rows of an entry;
longer pages for staged extents; reusing a buffer's blocks; and receipts in plain files, which snapshots would have to carry.

The receipts' index still takes six bytes a receipt: by arithmetic 650 MB for 15 minutes at 120,000 a second on three meta nodes. [It takes 4.5 now](applying-for-long.md).

## Room for two features

**Write times that survive a repack.** Each staged extent has its time from the log, at no cost to a row. A swap keeps only the latest. The repacker sees them all, and the digest covers them, so it can compute
an index of seconds, and the shard can trust that. Put the coarse part into `Swap` and `Extent`, and the fine part beside the chunk. Leave `Change` and `Chunk` alone, or list the new field in `differsByRow`.

**Changed files since a cursor.** The receipts are a log of users' changes already, by log index, with each file's id, version and size. But they last 12 minutes, and expiries and rules leave none. For more, give an entry
the epoch of its last change, say 10 s of the log's time, and move a key (epoch, file) when that changes. Do so in `entryTable.put` and not in `flush`: replicas flush at different times, and must have the same keys.
