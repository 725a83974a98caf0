# Disks mounted over running meta nodes left no folder with the acknowledged writes

**Found by** a developer, who tried [the same mistake as for stores](disk-mounted-over-a-running-store.md) on real processes.

**How it showed.** The three meta nodes restarted in turn without their disks, and caught up. The disks were then mounted over them while they ran. They acknowledged writes for another minute,
and then ended with "the key-value store is damaged". The real disks were refused as an old copy, and no node started on the covered folders, or on both merged by hand.

**Cause.** A meta node used `log` and `state` by path. Its open files, the Raft log and Pebble's manifest, grew in the covered folder, while new tables went to the real disk.

**Fix.** Both folders are pinned, as a store's is. While a path leads to another directory, no file is made, opened, renamed or removed there, so the covered folder stays as whole as after a crash.
The node also looks once a second, and ends with "another folder has taken the place of the one that was opened". A restart judges whichever folder is then in place.

**Tests.** `TestAStoreEndsRatherThanUseAFolderThatTookThePlaceOfItsOwn` in `internal/base/kv`, and `TestAMetaNodeEndsWhenAnotherFolderTakesThePlaceOfItsOwn`.
In the run on real mounts all three nodes now end. The real disks are still refused as old, and on the covered folders the cluster is healthy, with a sample of 307 files whole.
If only one node is covered, it catches up on its real disk.

**Cost.** Two `stat` calls a second, and one or two for each file that is opened or removed. A meta node whose disk comes back as another device ends, and needs a restart.
The check and the call are two steps: a mount in the microseconds between them can still spoil one file of the other folder.
