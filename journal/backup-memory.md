# A backup's memory

## The problem

A backup kept a map of all files, a map of all names, the census, the listing and the list of what to fetch: 1.4 kB for each file on a
real cluster, which makes 420 GB at 300 million. A restore, a prune and a verification kept more, and parsed up to eight indexes whole.

## What was built

The stored format is unchanged. Each of those maps is now a `scratch.Table`: a B-tree of up to 24 MiB (96 for the files), which is then
written as one sorted file and given to a Pebble database in the temporary folder. A small backup never touches that folder.

- Files are keyed in the order of the census, and names are settled by merging two sorted tables, so nearly all reads are in order.
- A log's extents leave in linked segments. With one record for each file, every spill would write the whole history again.
- Indexes are parsed and written as streams. One of over 8 MiB passes through a file without a name, and is read by ranges.
- A table's first failure is kept, and asked for before any index is written and before any file is restored.
  With a limit on the size of files, a verification ended with that error, and left nothing behind.

Not tried: an index for each shard, which needs a new format and a second reader for ever. Rejected by reading: `base/kv`, which panics
on a full disk, and Pebble's ordinary writes, which wait for ever on one.

## Measured

The real program on four threads, against [a made-up source](backup-memory-source.patch): files of 64 bytes in 16 shards, with names of
39 bytes, of which one in a hundred grows between rounds. The restore goes into the same source, which compared every file's bytes.
Each is a new process, so the later rounds include reading the indexes. Memory is the peak resident size. One run each, on a machine with
a load of 50 to 230. The runs at 1 million had their cores to themselves, and those at 10 million did not, so their times are rough.

| MiB; seconds; CPU seconds | before, 1 M | after, 1 M | after, 10 M |
|---|---|---|---|
| first backup | 1,634; 25; 39 | 550; 32; 48 | 605; 423; 567 |
| a round from the feed | 1,360; 6; 14 | 415; 8; 17 | 462; 127; 247 |
| a round that scans | 1,809; 13; 20 | 430; 21; 31 | 503; 690; 812 |
| prune | 2,959; 30; 52 | 422; 47; 65 | not run to its end |
| restore | 2,669; 35; 71 | 298; 26; 63 | 504; 288; 696 |
| verify | 1,904; 24; 35 | 303; 20; 32 | 467; 249; 435 |

The old program was not run at 10 million, where it would take 14 to 30 GB. At 1 million the restore and the verification read a prune's
base, and at 10 million the rounds' indexes. The temporary folder held up to 141 MB at 1 million, 982 MB for the backup of 10 million,
and 2.5 GB for its restore and verification together. So 300 million files would take about 30 GB there (an extrapolation).

## What it costs, and what is left

- A scanning round took 26 times the CPU for ten times the files. The time went into the census, but no profile of that part was taken.
  The guess is the seek for each file, over more levels. [Stepping instead](backup-memory-steps.patch) took a read in order from 2.5 to 0.66 µs
  in a table of a million. It was left out, because as written a miss can walk over all the deleted keys behind it.
- Reading the indexes of growing logs is half as fast: 465,000 lines a second against 920,000 (`BenchmarkReadingIndexes`, twice each).
- Each round still reads all names, to find those that two files have. Keeping that set up to date would spare it.
- A base is one object of 40 bytes a file, so it passes the 5 GB of one S3 put at about 125 million files.
- Memory still grows with the packs in a prune, with lost and damaged files, with the names under a prefix that `restore --overwrite` opens,
  and with the hard-linked files that a restore into a folder finds present. Logs of many rounds are restored through up to eight windows of 256 MiB, as before.
- Two prunes that write the same large encrypted base at once can make a reader by ranges take that copy for damaged.

## Tests

A table is checked against a map, whole rounds against a model of a cluster, and made-up lines against a model of drafts and shared names,
all with room for about ten rows. The short tests of `test/backup` also passed once with tables of 900 bytes.
The race detector found that Pebble's own checks panic at a seek for the empty key.
