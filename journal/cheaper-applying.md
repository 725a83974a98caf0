# What it costs to apply an append

**The problem.** At 60,000 appends a second the three meta nodes took 74 µs of CPU for each, and the aim was half of that.
A profile under batches of appends had no peak. Applying was 46 %, and its largest parts were Pebble's memtable (8 % of the whole), the
receipts' index (7 %), finding the file (9 %) and decoding (5 %). Allocating was 13 %, spread over everything, and the collector 5 %.
Pebble's flushes and compactions were 6 %, and queries 7 %. Most of the rest was Raft and its messages.

**The aim was missed.** On a quiet machine, in one run each of 56 s at 60,000 a second, the meta nodes took 80 µs before (6d2977f) and 49 after (60856ef).
That flatters these changes: the later commit has others too, and the host withheld 19 core-seconds from the first run and 1.5 from the second.
On a busy machine at 22,000 a second they took 77 and 81 before, and 63 and 55 after (e947fd4). At 120,000 they took 42, in a run that fell behind after 30 s.

## How it was measured

`go test ./internal/meta -run - -bench Apply -benchtime 1x` records a minute of that load with its repacks, and replays it into 16 state machines
on Pebble. A leader applies one round of 5 ms at a time, and a follower 40 or more. CPU for one replica, background work included, in two runs each:

| rounds in a run | before, µs an append | after | allocations, before and after |
|---|---|---|---|
| 1 | 10.2, 10.9 | 8.4, 8.6 | 24, 6.9 |
| 40 | 7.8, 7.5 | 5.7, 5.0 | 24, 6.5 |
| 200 | 7.2, 6.6 | 4.4, 4.6 | 24, 6.3 |

So two things pay: fewer allocations, and longer runs.

## Records are cached as bytes

A shard kept up to 16,000 decoded entries and as many names, at about nine objects a file. That was what [the collector choked on](the-stall-at-210-seconds.md#the-collector).
It now keeps about a thousand decoded, and 4 to 8 MiB in their stored form, in memory without pointers (`catalog/recordcache.go`).
Queries may use that cache too. Each record carries a log index since which it has not changed, so a view can tell whether it is the one in its snapshot.
The simulation's small limits keep no decoded record at all, so that every run of commands reads through the cache.

## Fewer allocations

The memory of a decoded append serves again for a later one (`catalog/decoder.go`). Its extent and its receipt are encoded from the
stack. The probes of all of a log entry's keys are prefetched together. What remains is the name, the result, and the pages that a swap decodes.

## Longer runs

A follower that has gathered 16 KiB in its rest of 200 ms now rests again, up to a second in all. *The price:* a new leader has up to a second
of commands to apply first, which by the table is about 16 ms for a shard at 60,000 appends a second.

A leader cannot wait, but it need not store. While it is busy it keeps its batch open, and writes it back when somebody wants a view, or
after a rest (`raftgroup/writeback.go`). At 22,000 appends a second a shard had 290 log entries a second, of five appends each, and each entry stored
the replica's state, the summary and a hold again. In single profiles the leaders' applying and storing fell from 28 % of the meta nodes to about 19 %.

Two existing tests found mistakes in the first version:

- It bounded an open batch by bytes and by the time spent applying. On a slow store a hostile key then ran up a debt of writes, and another key's append
  waited 238 ms for it. The bound now counts what the write-back will cost, going by the last one.
- A checkpoint copies what the store lacks into the next segment, and the log grew beyond its bound. A checkpoint now first has every applier store what it has.

On a cluster at 22,000 single appends a second for 38 s, one run each, one after another on ten cores of a busy machine:

| | meta nodes, µs an append |
|---|---|
| before (6d2977f) | 77.2 |
| with all but the leaders' open batches (49b7845) | 62.5 |
| with the first version of those too | 60.5 |

## What did not pay

**Pebble's settings**, again. One run each of the benchmark, with 40 rounds in a run. None was kept: the best saves about 2 % of a meta node, and takes more disk.

| | µs an append |
|---|---|
| as it is | 5.45 |
| a memtable of 16 MiB, to fit the CPU's cache | 6.16 |
| twice the block cache | 5.34 |
| blocks of 16 KiB | 5.30 |
| twice the threshold for compacting level 0 | 5.21 |
| no compression | 5.07 |
| no compression, and blocks of 16 KiB | 4.95 |

**Buckets in the receipts' index** (a45648a). *Wrong guess:* that linear probing loses its time in mispredicted branches. Buckets of one cache line, searched
without a branch, took 298 and 327 ns a key against 334 and 346 (`BenchmarkReceiptIndex`). That is under 0.2 % of a meta node.

**The schema check** is made five times for each command: by the policy, before proposing, and by each replica. All five together were 2 to 2.7 % of the
profile, so leaving out the leader's second and third would save 1 %. They stay.

Considered and not built: followers that take the leader's changed records instead of applying commands, and lookups that are answered from the leader's open batch.
The first needs a second way of replicating. The second would make a shard's writes wait whenever a lookup has to go to the disk.

## Memory

Memory had grown for all of a run of 20 minutes. A throwaway variant of the benchmark ran 45 minutes of the load on the log's clock, with
new files every two minutes, deletions, sweeps and checkpoints. It had the state machines and Pebble of one node, after these changes, but no Raft.

| minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 27 | 33 | 39 | 45 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| live heap, MiB | 514 | 607 | 699 | 735 | 794 | 794 | 811 | 809 | 823 | 817 | 828 |
| of that, Pebble's block cache | 91 | 99 | 117 | 94 | 91 | 90 | 105 | 100 | 113 | 102 | 110 |

So the receipts' index grows for its 15 minutes, by about 300 MB a node, and then stays. It needed no change. What had no such bound was the collector's
headroom, which follows the cost of a collection up to 1.5 GiB. In the second minute of a run, a node with 430 MB live had a goal that wandered between 1.1 and 1.8 GB.
Now that collections are cheap, the headroom rests on its floor: with about 690 MB live, Pebble's memory included this time, the goal stayed between 1.0 and 1.1 GB.
No real cluster has run for 45 minutes yet.
