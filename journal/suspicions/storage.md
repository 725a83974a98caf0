# Suspicions about stores, memory and large clusters

| suspicion | outcome |
|---|---|
| A passing `EIO` hides a last copy | [Fixed](../bugs/passing-disk-error-hides-a-copy.md) |
| The scrub reads through the page cache | [Fixed](../bugs/scrub-trusts-cached-pages.md) |
| A follower whose disk hangs keeps a growing log | [Fixed](../bugs/hung-replica-gathers-its-log.md). It was shown in the simulation, and not on real processes |
| Meta nodes' memory keeps rising | Did not show: see below |
| A full cluster stays full, as a restart misses staged bytes behind 256 newer copies | Fixed before: a store searches all its copies. `TestAStoreThatRestartsKeepsRoomForStagedBytesBehindNewerSlabs` |
| Two tests of wrong folders copy the lost slabs back themselves | Their strict forms are back, as [an open bug](../bugs/three-unnoticed-wrong-folders-lose-files.md) |
| False alarms and failed moves on 400 stores | Did not show: see below |
| A cluster that is full by a user's disk quota has no room to repack | True by reading, and [fixed](../bugs/store-overlooks-its-users-disk-quota.md). It was tried only with injected answers of the kernel |
| Nothing scrubs the metadata's files; a forged copy counts until a read or a repair meets it | True, and not changed. Both are found when they are read, and no wrong byte is served |

## An hour of appends

690b8e7a took 1,000 appends a second to 2,000 rotating files for 65 minutes, on a busy machine. Every answer was right.
Each meta node reached about 870 MiB within 20 minutes, and then stayed between 724 and 959. Its garbage collector runs at 960.

A second run had heap profiles. The live heap was 344 MB after ten minutes, 374 after 24, and 408 after 44. Its largest parts all have bounds: the kept Raft logs (8 MiB a group), Pebble's cache (200 MiB) and the cache of records (160 MiB).
After 24 minutes, only the last was still growing.

## 400 stores on one machine

690b8e7a ran 400 stores in ten racks, on tmpfs. They took 1,000 appends a second for four minutes, and 1.2 GiB of puts, all of which were read back right. None of 257 calls of the status was unhealthy, and no node logged a warning.
One of eight runs of fsck counted 29 orphans, which were gone 30 s later. Dead bytes fell at the same time, so those were slabs between their repack and their deletion.
