# What an append writes to the metadata

**The problem.** In fifteen minutes at 35,000 appends a second the meta nodes took 247 of the 421 µs that an append
cost, up from 174 in the first minute. In a profile of one at 45,000 a second, Pebble's memtable was 19 %, its flushes
and compactions 23 %, and its reads and iterators 11 %. An append wrote about four keys: its entry, its extent, its
receipt, and later the extent's tombstone. The receipt's key is a hash, so it landed all over the tree and was compacted
again and again. Tuning Pebble had already been tried, and had given nothing. So the keys had to go.

## Layouts in pages

Extents are stored a dozen to a key, and the last page lies inside the entry, which an append rewrites anyway. Pages
are protobuf lists, and joining two encodings joins the lists, so an append adds 40 bytes to a byte slice and decodes
nothing. A small file has no key but its entry and its name, and needs no iterator to be read, repacked or deleted.

The starting design had one key an extent, so that the millionth append costs what the first does. That still holds.
The price: an entry is up to 512 bytes longer, and an overwrite rewrites a page where it rewrote one extent.

Considered and not built: a write-back cache in front of Pebble, to let an extent and its tombstone cancel. It needs
snapshots and scans, and so is a second memtable. Joining one batch's appends to a file helps only the hottest files.

## Receipts in the order of the log

Each log entry's receipts are one record, under its index. A table in memory says which record may hold a key: four
bytes a slot, for 15 bits of the key's hash and the record's place. It replaces the Bloom filters, takes about six bytes
a receipt where they took three to five, and is rebuilt from the records when a replica starts.

The price: that rebuilding reads up to fifteen minutes of receipts. And only the state machine has the table, so asking
a name's former shards for a receipt is now a log entry, where it was a read. That concerns only names that were bound
to another shard's file in the last quarter of an hour.

*Wrong guess:* that a lookup in memory would cost nothing. The first table grew in layers of at most 2 MiB, and probing
them all was 8 % of a meta node, mostly cache misses. A layer is now sized by the period before, so that a steady load
has five.

## The result

Single runs at 45,000 a second on a busy machine, of 100 s before and 70 s after, and before the layers were resized:

| | before | after |
|---|---|---|
| meta nodes, µs an append | 136 | 103 |
| memtable, share of the profile | 19 % | 11 % |
| flushes and compactions | 23 % | 7 % |

The alternating and the long runs are in [the earlier figures](earlier-figures.md).

## Followers take their time

Applying was 46 % of a meta node, and two of three replicas applied for nobody: only a leader's results are read. A follower
now lets commands gather for about 200 ms, unless an entry concerns the group itself. A file that is appended to fifty times
meanwhile is stored once, and so are the shard's summary and its holds. Changed records are written in the order of their keys.
*The price:* a new leader first has up to 300 ms of commands to apply.

*A second price, found in review:* Raft's library hands over at most 4 MiB at a time, so the rest capped a follower at about 20 MB a
second, and beyond that it fell behind without end. After 50 MiB in 0.42 s of simulated time, followers were 2.38 s late. They now rest only
after a run of under 1 MiB, and are 0.08 s late (`TestFollowersKeepUpWithABusyLeader`). No real load was seen to reach the cap.

The receipts' index was 5 % after three minutes, and grew: a load that starts from nothing leaves eight layers behind, not one.
A lookup waited for each layer's cache miss in turn. Touching them all first took it from 2.85 to 1.0 µs, in a single run
on tables filled as by a quarter of an hour at 50,000 a second.

Both together against fab3093, alternately, at 80,000 appends a second for 70 s on one quiet machine:

| | before | after |
|---|---|---|
| server CPU an append, µs | 226, 206, 211 | 193, 196, 198 |
| p99, ms | 255, 54, 50 | 45, 48, 46 |

The host withheld 20 core-seconds in the first of those runs, and about one in each of the others.

## Receipts in files of their own

In the fifth minute at 75,000 appends a second, compactions were 15 % of a meta node, a third of that in writing. Receipts
never change, but they shared Pebble's files with entries, and were rewritten whenever those were. To compare remedies, a
throwaway program gave Pebble keys and values shaped like seven minutes of that load on 16 shards. One run each:

| | flushed, GB | compacted, GB | files |
|---|---|---|---|
| as it was | 3.6 | 10.5 | 88 |
| a first level four times as large | 3.6 | 13.7 | 112 |
| values over 800 bytes in blob files | 2.2 | 2.5, and 2.7 of blobs in all | 88, and the blobs' |
| **files end where a shard's receipts begin and end** | 3.6 | 3.7 | 1,182 |
| no receipts at all, for comparison | 2.0 | 2.0 | 12 |

Blob files save as much, but only while a log entry has a dozen appends, and in a large cluster it has one or two. So receipts
became a shard's last keys, with a **seam** on either side. Their files now sink through the levels without being rewritten.
*The price:* many more files, two for each replica at every flush.

The seams were not timed by themselves on a cluster. With them and the followers' rests, twenty minutes at 60,000 a second cost the meta nodes 94 µs an append,
where fifteen at 50,000 had cost 123.

## What did not pay, and the runs that went wrong

At 75,000 a second the gateway used 6.5 of its 10 threads, so it was given 16, and its collector three times the headroom. Single runs of 55 s at 90,000:

| threads, headroom | p99, ms | CPU an append, µs | |
|---|---|---|---|
| 10, 320 MB | 2,441; 68 | 203; 188 | in the first, the host withheld 109 core-seconds |
| 16, 320 MB | 1,180; 62 | 198; 193 | and here 117 |
| 10, 960 MB | 655 | 183 | |
| 16, 960 MB | 69 | 191 | |

None is under 50 ms, and runs differ more than settings do. Nothing was changed. The run of 275 s at 75,000 that gave the profile had a p99 of 1.2 s, from a
stretch of 25 s in its first minute, whose cause is not known.

A repack benchmark of 50,000 files, 61 GB, used to fit on the benchmark machine's disk, which has 79 GB free. On 7735593 it had not ended after five minutes, most likely because stores now
[book room for the repack](a-full-cluster.md) of what is staged. It was killed, and presumably left its data. The eight runs after it, with or without a fault, each failed
every append beyond the first 1.3 to 1.5 million, which fits a full disk; none gave a wrong answer. Six were repeated on an empty disk, and had no failure.
