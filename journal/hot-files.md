# Hot files: keeping appends out of Pebble

## The problem

One replica paid 9.7 µs to apply an append and repack its extent as a leader, and 7.3 as a follower (`BenchmarkApply`). Three replicas at 150,000 appends a second
would take four cores. The profile had no peak. Pebble's flushes and compactions were a quarter. Writing entries back was an eighth, and so was decoding entries and bindings again.
Nearly all of it was for records that live half a minute: an entry that the next append replaces, and pages that the next repack deletes.

## The options

| | | |
|---|---|---|
| **A second path.** Flat rows are applied straight to flat tables, and anything unusual cools the file first | A prototype took 1.1 µs, without reads, recovery, rules, conditions or the feed | Every check of an append would exist twice, and a test would have to notice each new field of `Change`. A chain has no pages, so `BUSY` would have had to count extents, under a new version. Each scan would have had to remember the chains |
| **Keep all entries decoded** | Not measured | Eight objects for each file, all with pointers. A view needs a copy of each changed entry, which is the encoding again |
| **Images as large values in Pebble** | No side files, and atomic | Pebble compresses and compacts 40 to 80 bytes an append that the next checkpoint deletes. Not built |
| **A cache under the one path** (chosen) | below | It opens a record into an `Entry` and closes it again, once for each file and write-back |

The checks of `judge` are a small part of the cost. By the profile below, a second path might save 1 to 1.5 µs more for each replica, mostly by never making a `Change` or an `Entry`. That is an estimate.

## How it works

`hot.Table` stands in for two kinds of keys, and for nothing else. A hot file's pages are the very bytes that Pebble would get, cut at the same places. That gives the rest:

- **No version changes how commands are applied.** Only the image needs one, because it is a side file.
- **Hot and cold replicas are equal byte for byte,** so the test of that is a comparison of two scans.
- **Nobody can forget hot extents.** A view and a snapshot get a `kv.Snapshot` with the table laid over it. Audits, listings, backups, the trash and the walk of rules were not touched.
  Pebble keeps an outdated entry for each hot file, so a scan only has to replace values, and to merge pages in.
- **Views need no write-back.** A snapshot of the table is a number. A commit copies a record only if an open snapshot can see it. Pages and last pages only grow, so versions share them.

The records are Go objects with five pointers, and not memory outside the heap. The collector then frees the pages that old snapshots have shared, and no allocator had to be written.

## What each change gains

`BenchmarkApply`, in µs of one replica for each append. That includes its receipt, its repack, the collector and the creation of 80,000 files.
Others kept the machine busy, and its cores are hyperthreads, so only figures in one row can be compared.

| | cold | hot |
|---|--:|--:|
| a leader, receipts in Pebble, one run each | 9.7 | 5.3 |
| a follower, likewise | 7.3 | 4.2 |
| a leader, receipts in side files and chunks compressed, taking turns at a load of 57 | 8.8, 7.6, 7.7 | 5.0, 4.6, 5.4 |
| bytes allocated in those runs | 1,405 | 760 |

**The prototype's 1.1 µs was missed.** What remains has no peak. Of 4.2 µs in one profile, the collector took 0.5, the receipt 0.45, the swap 0.45, laying the extent 0.4, decoding the row 0.4,
finding the name 0.4, writing back 0.35, checkpoints 0.3, opening the entry 0.25, and Pebble's background work 0.1.

A swap takes 0.37 µs for each of 2,000 compressed extents, and about 12 µs by itself (`BenchmarkSwap`). So it needs no path of its own either.

**Prefetching lost.** It skimmed the names of a command's rows, and touched their slots, records and last pages in three passes. Turned on for every other log entry, an append took 2.35 µs with it and 2.36 without.
With 100,000 files that are equally busy, it was 2.27 against 2.47. That was not worth an index of its own and a second reader of rows. It [came back](the-meta-nodes-cost.md) on another machine.

## Layouts as pages

With files hot, a fifth of what a meta node allocated was extents that it decoded only to encode them again. Scans and the repacker's looks fetch each staged extent 2.7 times.
`BenchmarkLayout` times the leader and its client together:

| | µs an extent | allocations |
|---|--:|--:|
| a list of messages | 1.43 | 6.3 |
| decoded into scratch memory, encoded into one page, and decoded in bulk by the client | 1.08 | 0.2 |
| copied into that page undecoded (chosen) | 0.63 | 0.1 |

## Testing

`TestHotAndColdReplicasAgree` gives each log entry to a cold replica, to one that is always hot, and to one that changes its limits, writes back and restarts from its image at random.
It compares results, stores, and the answers of old snapshots. Every kind of command and query is made up from its descriptor, so a new one is tried at once. The scripts in `testdata` run on the same three.
The simulation's meta nodes are always, sometimes and never hot in turn, and `raftgroup` crashes a lone replica at every step of a checkpoint.
A real cluster took 20,000 appends a second while all its meta nodes were killed three times, and single ones twice. No answer was wrong, and a node without its images refused to start.

| planted bug | seeds of 24 that found it |
|---|--:|
| a changed binding stays in the index of names | 17 |
| a locked name, or one with previous shards, enters that index | 13 |
| the record cache keeps the entry of a file that has become hot | 24 |
| a closed page's memory serves as the next last page | 13 |
| a commit keeps nothing for open snapshots | 24 |
| a file stays hot when its layout is detached | 19 |
| a new file becomes hot before Pebble has its key | 24 |
| an image forgets where the stored pages end | 16 |

## Left

- The table's limit leaves out what open snapshots keep alive: one copy of each file that changes while a snapshot is open.
- An image is whole, and not incremental. It grows with the hot files, and the drains become rarer as it does.
- A swap still decodes its extents into 350 bytes each. To skim them would need a second digester and a second way to lose bytes.
