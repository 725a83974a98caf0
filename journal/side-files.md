# Receipts in side files

## The problem

Receipts last 12 to 15 minutes. At 200,000 appends a second that is 180 million of them, or 10 GB, on each meta node. They were most of what a shard
wrote to Pebble, which gains nothing from sorting them. Their index lay in Go's heap, where it also raised the garbage that may gather, and each start read all of them to rebuild it.
[Hot files](hot-files.md) needed a place outside Pebble too.

## The design

**The store is never ahead of its side files.** Pebble flushes when it likes, so it may get a batch only once the files that go with it are synced.
Every replica therefore writes through its buffer, and `base/sidefile` has the four steps of a drain. The list of files is a key beside the replica's state, in the same batch.
It is not a field of the state, as that travels with snapshots and is written a hundred times for each drain.

- **Only a drain writes.** Pages wait in memory until then, and count against the buffer's share. So applying never waits for a write.
- **A file takes nothing after a restart.** Nothing is cut back, and no byte ever changes. Each block's checksum covers the file's random id and its offset.
- **A file of pages belongs to one layer of the index,** and a finished layer is saved beside it. A start reads those, and only the last layer's receipts.
- **A damaged file stops the start,** and nothing is touched. To drop the replica would heal by itself, but destroys a group that has no other.
- **A snapshot carries the pages as records,** which the receiver keeps in Pebble until they expire. That needs no second kind of transfer, and shares its code with folders of version 10.
  So Pebble's split points stay. The price: such a replica starts as slowly as before, for up to 15 minutes.
- Replicas now end their pages and layers in different places, so a lookup has a rule for a key with two receipts: the last of the first period.

## What it gains

All on four cores of a busy machine, with data in memory.

| | before | now |
|---|---|---|
| a start with a full set of receipts at 200,000 a second | reads 10 GB | 0.35 s of CPU for each of 16 shards, eight at a time, at the worst moment (`BenchmarkOpenReceipts`; the files were cached) |
| the index at that rate | in the heap | 773 MiB outside it, in 8 layers a shard |
| a meta node killed just after 110 s at 60,000 a second | | the cluster is healthy after 2.2 s; the node had 0.95 GB at most |

No run of an hour was made, nor one above 60,000 a second, and the change in CPU was not measured by itself.

## Bytes

One meta node's writes for each append, counted at `WriteAt` and by Pebble's own metrics, in batches of 256 with 100,000 files. One run each, of 90 and 110 s.

| | a checkpoint for each 64 MiB | the log grows to twice the images |
|---|--:|--:|
| log, without the zeros that first extend its two files | 66 | 70 |
| marks, which hold a copy of each frame | 63 | 67 |
| receipts; their index | 58; 3 | 60; 4 |
| images of hot files | 61 | 47 |
| Pebble | 22 | 16 |
| **three nodes** | **820** | **790** |

The aim was 600, and is missed. The images' share should fall to about 35 at higher rates, where the longer segments apply from the start, and would have passed 100 without them.
The marks' copy is the largest part that could go, at the price of a second fsync in turn. Of a receipt, 24 bytes are hashes.

## What failed

**Showing a slow store to the proposers.** A leader used to buffer only after its store had proved quick. With side files such a proof costs an fsync in the applier, at light loads too.
A version with trial drains of 16 KiB still failed two tests of overload. But Pebble's memtables hide far more than a buffer does, and those tests use a slow store only to stand for a starved CPU.
So the rig [charges at the buffer](replaced-tests.md#where-a-starved-state-machine-pays), and the applier waits only for a drain that takes over two seconds, or when it is twice over its share.

**A crash test that drew its kind of crash** missed a planted removal of files before the store's flush. It now tries both worst cases at each step, and finds that.
The tests also find a missing fsync of a file or of the folder, and a snapshot without the open page.
