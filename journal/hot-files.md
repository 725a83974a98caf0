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

The checks of `judge` were never the cost: they take about 0.3 µs once their records are in the CPU's cache. So the second path could save about that much for each replica, and no more.

## How it works

`hot.Table` stands in for two kinds of keys, and for nothing else. A hot file's pages are the very bytes that Pebble would get, cut at the same places. That gives the rest:

- **No version changes how commands are applied.** Only the image needs one, because it is a side file.
- **Hot and cold replicas are equal byte for byte,** so the test of that is a comparison of two scans.
- **Nobody can forget hot extents.** A view and a snapshot get a `kv.Snapshot` with the table laid over it. Audits, listings, backups, the trash and the walk of rules were not touched.
  Pebble keeps an outdated entry for each hot file, so a scan only has to replace values, and to merge pages in.
- **Views need no write-back.** A snapshot of the table is a number. A commit copies a record only if an open snapshot can see it. Pages and last pages only grow, so versions share them.

The records are Go objects with five pointers, and not memory outside the heap. The collector then frees the pages that old snapshots have shared, and no allocator had to be written.

## What each change gains

`BenchmarkApply`, on a machine that others kept busy, in µs for each append and its repack:

| | leader | follower |
|---|--:|--:|
| before | 9.7 | 7.3 |
| hot files, with receipts still in Pebble | 5.3 | 4.2 |

A swap takes 0.37 µs for each of 2,000 compressed extents, and about 12 µs by itself (`BenchmarkSwap`). So it needs no path of its own either.

**Prefetching lost.** It skimmed the names of a command's rows, and touched their slots, records and last pages in three passes. Turned on for every other log entry, an append took 2.35 µs with it and 2.36 without.
With 100,000 files that are equally busy, it was 2.27 against 2.47. That was not worth an index of its own and a second reader of rows ([the patch](hot-files-prefetch.patch)).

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
The simulation's meta nodes are always, sometimes and never hot in turn.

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

- An image is whole, and not incremental. It grows with the hot files, and the drains become rarer as it does.
- A swap still decodes its extents into 350 bytes each. To skim them would need a second digester and a second way to lose bytes.
