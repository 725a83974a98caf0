# The change feed

**The problem.** Each round of a backup took a census and a listing of all files, at 15 to 20 µs a file. At 300 million files that is over an hour.
And it read each log's new bytes with a call to a store for each append, which raised the appends' p99 from 102 ms to 334 and 864.

## What a shard notes

Only the last way was built. The costs of the others are estimates.

| way | why not |
|---|---|
| read the receipts, which are a log of changes already | they last 12 minutes, have 70 bytes for each append, and miss expiries and rules |
| a set of changed files in each replica's memory | no change of format, but a restart loses it, so a daily backup would mostly scan |
| a key (epoch of 10 s, file), moved at the file's first change in an epoch | two writes for each file and epoch, with or without a backup, and deletions need a time limit of their own |
| **a note at a file's first change behind the latest cursor** | |

Taking a cursor is a command, so the readers set the epochs. A daily backup gets one note for each changed file, and one that follows gets one every 20 s.
A cluster without a backup pays one comparison for each change. The hook is in `entryTable.put`, so a new kind of change is noted unless its author says otherwise.

- **What is kept goes by count, not by time or by reader.** Beyond four notes a file a census is cheaper anyway. So no backup must register, and none can hold anything up.
- **A change of rules ends the feed.** It moves expiries without visiting the files, and whoever loads one first applies it, which would have to be noted from every such place. One census is simpler.
- **Cursors begin at the timeline's floor,** as ids do. Otherwise one from a lost part of the log would look current again.
- *Wrong guess,* found before it ran: that a reader could take its next cursor from the last page. A file that it has read on the first page may change again in the same epoch, with no new note. The cursor must come first.

A feed by file misses a name that is renamed over during a round: the old file is gone when it is fetched, and the new one changed behind the cursor. The scan listed all names for that.
Now the replaced file's shard notes the name, and the backup looks up those that have no file. Noting every name that ends would double the cost of each deletion and expiry.

## Reading many tails

The tails of 256 files lie in the same few dozen staging slabs. An export now finds those files together, and reads their short ranges with one call for each slab.
If that read fails, each file starts over alone, so loss and moved slabs are still judged in one place. Such reads used to be too short to [give way to writes](giving-way.md); a group does, and each file counts as 16 KiB more.

In a profile at 6,000 appends a second, the backup's own process took 3 % of what the nodes took, and 63 % of that was zstd.
`quarry sync` does not use this yet: an export takes the admin token, and knows nothing of keys that are confined to a bucket.

## Overwrites

A shard could have kept a list of overwritten ranges in each entry, but it would need a bound, and cost every overwrite. Extents have the time of their latest write already.
So an export leaves out those that are older than the caller's version. A repack widens such a range to the chunk that it makes.

*Wrong guess:* that the version's time of modification would do as that limit. A put's own extents have exactly that time, and so may a later write in the same log entry. The first overwrite after a put then sent
the whole file, which the test found. An export now says at what time of the log it was made. After a recovery old extents prove nothing, because the overwrite that the backup has may be lost.

The fault test's files are too short for this path. It passed twice with all three thresholds set to one byte.

## Speed

`SECONDS_OF_LOAD=55 scripts/backup-bench.sh follow`, three runs of d6c4f33f in the default shape on a quiet machine of 32 cores: 50,000 appends a second to 100,000 files, and none failed.
Each run had two full rounds, of about 60,000 files and 1 GB in 6 or 7 s.

| | first | second | third |
|---|---|---|---|
| longest lag, s | 26 | 26 | 26 |
| append p99, ms | **80** | 29 | 27 |
| bytes sent for each byte of text read | 0.20 | 0.20 | 0.20 |

The first run had ten seconds with a p99 of 258 ms, which overlap its second round. The cause is not known. These runs are too short to show that the load settles.
[The earlier ones](backup.md#speed) were in the production shape, and other changes lie between, so the gain of the feed alone is not known either. The cost without a backup was not measured.

On three busy cores, in one run each, a backup of 200,000 small files fell from 10.5 to 8.3 s, and one that found no change from 2.7 to 0.7 s.
