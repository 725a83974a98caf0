# Backups

The runbook's backup was a copy of the meta nodes' folders. After one deletion and 150 s of appends, going back to it left that file lost and 20 other logs unreadable,
because repacks had freed the slabs that it named. [docs/backup.md](../docs/backup.md) describes what replaced it.

## Files, not slabs

A copy of slabs would send each byte again with each repack, and need the cluster's code to be read. A file's id and rewrite version name a string of bytes that only grows,
so a backup that knows its length asks for the rest. It pins nothing between requests. At first an overwrite sent the whole file again; [now it does not](change-feed.md#overwrites).

## Finding the changes

| way | misses |
|---|---|
| a listing by name | a file that is renamed to a name which the listing has passed, as `tmp/x` to `data/x` |
| a census by id, shard by shard | a name that is taken over by a file in a shard which the census has passed, as by write-and-rename |
| both, and a second look at what they disagree on (chosen) | only a name that changes files at each of six looks |
| a feed of changes from the shards | nothing, and it needs no scan; [added later](change-feed.md) |

With the second look taken out, the fault test found names missing in two points.

The scan costs 15 to 20 µs a file, so it bounds the lag from a few million files on.
The census has a hash of each description and not the version, because rules move expiries and tiers without raising that. The hash leaves out the time of modification, so a
round's line for a log that only grew has no description. Under load, both copies of the indexes took about 65 bytes a line together, first descriptions included.

File ids repeat between clusters, so a backup that went on with a restored cluster would take other bytes for ones that it has. Each index names its cluster, by the first shard's founding.

## No locks

restic's locks expire by the clock. A killed backup then blocks a prune, and a paused one can outlive its lock. Here a new index names only new packs, so a prune can harm
a backup only by taking its parent. Each side writes and then looks at what the other has written (`prune.go`). The tests interrupt and kill each side at every call to the store.

Wrong guesses, found by reading before any test failed:

- A backup that found its new index unsound deleted it. A second prune could by then have made that index the oldest kept point, which would have left none. Now it stays, and no prune starts from it.
- A first index whose write had an unknown outcome was written again under a new id. A prune could drop the first one with the packs of both. Now such a backup starts over.

Prunes rewrite no packs. That would free more, and join a log's pieces, but two prunes could then no longer run at once without a lock.

## What a long history costs

With a round every 20 s, a log has 4,320 pieces a day, in as many blocks. The first version had two costs that grew with that:

| | before | after |
|---|---|---|
| a backup's start | read every index since the last prune | reads a summary, and at most 20 lines a file or 262,144 lines behind it |
| a restore, beyond 512 rounds | read a block of 1 MiB for each piece, as its cache held none for long enough | gathers 256 MiB of pieces, and reads each block of 256 KiB once for those |

Both are checked by counting reads, and were not timed at that size. Restores, prunes and verifications still read all lines, at 1.4 million a second on three cores.

## Sparse files

The first version read holes as zeros, and only then dropped them. One `?truncate` to a petabyte, by any key that may write, would have stopped the backup for good.
An export now names its holes. A put cannot leave any, so a sparse file is restored under a name of its own with `PATCH`es, and then linked.

## Buckets' rules

A restore first gave the backup's rules to any bucket without files and rules, taking it for new. An independent check showed that this is also how a bucket looks after a short rule
has expired all its files and been removed: the restore brought the rule and a public prefix back without a word. Now that happens only in another cluster than the backup's, and it is printed.
The same check found that `--overwrite` freed a linked name for a file that then proved to have expired. The shard now checks the expiry first.

## Speed

[The figures](../docs/performance.md#files-and-folders) come from one benchmark, with no tuning after it.

| to reach | result |
|---|---|
| 20,000 small files a second restored | 44,000 to 60,000. They go through the path of a batch of appends |
| a restore at 70 % of a large put | not shown: 42, 57 and 100 %. Reading the backup is not the limit, at over 2,400 MB/s. The guess is the one disk, which had just taken the put and the backup; the script now syncs between steps, and has not run again on that machine |
| a lag of at most 60 s at 50,000 appends a second | 42 and 57 s, in runs of only 55 s. Rounds read 40 to 60 MB/s of the 50 that were written, so a longer run may fall behind |
| that load stays settled | missed. It is not settled without a backup either, and the backup's reads, one for each unpacked append, raise the p99 from 102 ms to 334 and 864 ms |
| at most 1.2 times the appended bytes are sent | 0.20 for text. For bytes that do not compress it is 1 plus the indexes, which is over 1.2 if a file gets less than about 300 bytes a round |
| 2 % lost without a backup | not measured. An append gained a few checks of a nil field |

Next: read a file's new bytes once the repacker has joined them, or have a feed carry them from the staging slabs in bulk.

## Restoring over lost bytes

Typing the recovery page's steps showed that `restore --overwrite` brought back none of 101 files whose stores had been emptied, and exited with 0.
Such a file keeps its size and time, so it counted as present.

| option | |
|---|---|
| replace every file | An interrupted restore would begin anew, and sound files would get new ids and fill the trash |
| ask fsck | It walks the whole cluster for one file, fails while a shard is down, and does not know of rot that nobody has met |
| **read each file that seems present** | Chosen. It costs a read of those files, and only with `--overwrite` |
