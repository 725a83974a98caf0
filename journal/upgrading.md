# Opening the folders of an earlier release

**The problem.** Up to 01c5657 each program read one format, and refused all others. The first change to what lies on disk would have stranded every user's data.
Nothing but old bytes can show that old bytes still open, so the tests had to have the old program.

## The ratchet

| option | verdict |
|---|---|
| Keep format 10, as the new program can read it | No. The old program would open a folder with panels and new commands in it, and halt at the first of those, or ignore a new file |
| Convert, and then raise the number | No. After a kill in between, the old program would open a folder that is half converted |
| Raise the number, and then convert | Not alone. After a kill in between, nobody would know that there is work left |
| Raise the number and note the format that has been reached, in one file; convert; drop the note | Chosen. The old program reads only the number, and a later release finishes an earlier one's work |

A node checks all its subfolders before it raises any mark, so one that is refused stays as it was. The price is that a disk without a free block cannot be upgraded until some is freed.
Rewriting the mark in place would avoid that, but a torn write would lock the node out.
Identities keep their format: operators hold copies of them, which no migration reaches. The table of migrations began empty, as format 11 only adds to 10.
Three made-up migrations are therefore what `TestAMigrationSurvivesKillsAndPowerCutsAtAnyMoment` runs, in 1,000 seeds.

## The test

Folders kept in the repository would need no history. But their receipts and expiries would have run out, they are large, and they would show one moment of one kill.
So `test/upgrade` builds the release, and has it fill a cluster.

- **A small cluster has all its metadata in the Raft log.** A meta node moves on to a new log only after 64 MiB. Until then the new program replays everything, and reads no old record.
  So the test stores each kind of file twice, and in between puts 8 KB headers until every meta node has dropped its first log.
- **It fails when it should.** A program with another hash for idempotency keys failed at the first repeat. One with another key for the records of names failed at the first read, with lost bytes:
  its replay drew other ids for slabs. That is how much depends on old commands being applied as they were.
- **It failed within minutes of being written,** when `Last-Modified` began to count links and renames. That is meant, and in the changelog. The old program tells the same time to a read with
  `If-Modified-Since`, so the test still demands an exact value. The repeat of an old link or rename gets that later time too, and so not quite its first answer.
- **A wrong guess:** that a whole rack could be away during the upgrade. With one meta node of three away, the two that had restarted waited for it, as they then did after any restart. The test leaves out the rack's stores only.

Not tested: a cluster of `quarry init` on several hosts, five replicas, and an upgrade in the middle of a drain, a repack or a recovery.
