# Applying for a quarter of an hour

**The problem.** [Applying](appends-as-rows.md) took 19 µs an append on three replicas, and the aim was 10. And by arithmetic the receipts' index would take 650 MB on each meta node at 120,000 appends a second.

**The index is a quarter smaller. The aim of 10 µs was missed again, and nothing that was tried came nearer to it.**
All runs were side by side on three cores of a machine whose other cores were overloaded. There, three replicas take 14 to 17 µs, with these changes and without.

## Seventeen minutes

`CGO_ENABLED=0 go test ./internal/metadata/meta -run - -bench ForLong -benchtime 1x -timeout 1h` has one node's state machines and Pebble, without Raft. One run each:

| minute | 1 | 5 | 10 | 15 | 17 |
|---|---|---|---|---|---|
| live MiB, before | 487 | 735 | 997 | 1,173 | 1,117 |
| after | 494 | 633 | 844 | 968 | 955 |
| µs an append on this node, before | 4.9 | 5.5 | 5.9 | 6.4 | 6.1 |
| after, with all but the last two attempts below | 4.2 | 5.0 | 5.4 | 5.5 | 6.2 |

So the cost holds from the second minute on, and the memory from the fifteenth. Rebuilding the index at a start fell from 39 to 25 s of CPU, which a node spreads over eight threads.

## The index

It was two thirds full, because with linear probing the search for a new key takes 50 steps at nine tenths. Now each run of slots is kept in falling order (Amble and Knuth's ordered hashing), so that search
ends as early as a successful one, after 5 or 6. And a layer is sized by the recent rate and the time left in its period. That makes 4.5 bytes a receipt, or 4.7 under a rising load. Searching and adding fell from 102 to 67 s in the long runs.

Considered: packing finished layers behind a table of buckets, for 4.25 bytes and a second cache miss in a row; and only a filter in memory with the places in Pebble, for about 2.4 bytes. The second is the next step if memory must halve again.

## What did not pay

Two programs that are the same differ by about 3 % side by side.

| attempt | result |
|---|---|
| flat hash indexes for the record cache and the buffer, in place of Go's maps | kept. Cache lookups fell from 1.5 to 0.85 s of 39, which does not show in the total |
| hot records stay decoded when a table is emptied; an entry, its progress and room for its page in fewer allocations; results allocated 16 at a time; no index for a drain's batch | allocations fell from 5.9 to 4.3 on a leader, and the time not at all: 5.1 and 5.9 µs against 4.9 and 5.7. Taken out; see the commit "Miss the CPU's cache less often while applying" |
| no compression above Pebble's last level | 0.3 µs less on a replica, but 295 bytes written for each append instead of 220. The disk is the scarcer of the two. Taken out |
| receipts in Pebble's blob files | 171 bytes written instead of 220, for the same CPU. It is experimental there, and would make about 10,000 files. Not kept |
| a scan of the buffer that takes 16 keys for each search | no difference that could be told |

*Wrong guess:* that receipts, having files of their own, are only moved from level to level. The compaction out of level 0 takes them along, so they are written twice: 100 of the 220 bytes.

## Where the time goes

In the long run, of about 5.5 µs on a node: finding the name and the entry 0.85, swaps 0.7, the receipts' index 0.55, storing entries 0.45, the change itself 0.35, the memtable 0.25, rows, receipts and results 1.0,
flushes and compactions 1.0, and the collector 0.4. Most of that waits for memory, and a miss that is saved in one place turns up in the next.

If receipts and staged pages never entered Pebble, that would save about 1 µs on a node, by those shares. So it would take the rest too: entries that are changed in place in one flat record beside their name,
without being decoded. Then every rule about an append would exist twice, which was refused before.

## Batches

**The aim of 300,000 appends a second in batches of 256, with a p99 under 50 ms, was missed.** One run each of d6568664 on 32 cores, with `scripts/bench.sh appends --quick --batch 256 --duration 20s`:

| offered | got through | p50, ms | p99, ms | µs an append: gateway, meta nodes, stores, repacker |
|---|---|---|---|---|
| 150,000 of 1 KiB | 148,000 | 30 | 244 | 29, 47, 23, 12 |
| 200,000 of 256 bytes | 174,000 | 138 | 2,834 | 46, 49, 24, 7 |
| 300,000 of 256 bytes; the host withheld 7 cores | 82,000 | 3,604 | 4,456 | 86, 74, 40, 9 |

The second run kept up for ten seconds, and then fell ever further behind. Its records were short, so the limit is CPU and not the disk: 300,000 on 22 cores would need about 50 µs, less than half of today's.
In a profile on three cores, applying was half of the meta nodes' time. Reads, at one for a hundred appends, took about an eighth of theirs and a third of the gateway's, as a hot file's tail has hundreds of staged extents.
Such a layout is also walked up to three times: as a lookup, as a long query and as a scan. Next: defer it at once by the entry's count of extents, and batch the stores' reads.

A leader's full buffer is now drained at once. It used to wait for its turn among the followers' runs, so that a hot shard's applier could have to drain it itself. That was found by reading, and not timed alone.
