# A removal came before the repair had fetched the last copies from that store

**Found by** a tester of [the refusal to remove an emptied anchor](removal-beside-a-dead-or-drained-store.md), on real processes. The loss is older than it.

**How it showed.** Four stores ran on wrong folders, and the removal of one was refused. The operator mounted all disks, waited ten seconds as advised, and repeated the command.
It passed while the repair was still copying from that store, and all 1,000 old files were lost. It also passed if only the other three had their disks back.

**Cause.** A drain counts listed copies. Those on the real disk were no longer listed, and no store was marked as emptied any more.

**Fix.** A store that is up is removed only once every shard has scanned the stores as they are now, and none has found a slab without a copy within reach (`checkNoRescue`).
Any scan that began after the request will do, so that a store which keeps restarting cannot hold off its removal. The advice no longer names a time.

**Tests.** `TestARemovalWaitsForTheRescueFromARealDisk`, and `TestAStoreThatIsStoppedIsRemovedBesideSlabsThatAreLostForGood` for the way out. The tester's script passes.

**Cost.** Just after a store has come or gone, a removal waits up to three seconds for the scans, and is refused if they take longer. The command tries three times.
Beside slabs that are lost for good, a store must be stopped or cut off before it is removed, also if it is a stolen one.

**What remains.** A store that is down, or whose disk has failed, is removed without this check, as a lost store must be replaceable.
That is under [wrong-folders-hours-apart](wrong-folders-hours-apart.md), with `TestOldFilesOutliveTheRemovalOfAStoreThatStoppedDuringTheirRescue`.

**Review.** A tester found no new loss. During a repair on a slow link, three removals of six were refused after 17 to 20 s, and had to be repeated; ccc43f8 refused none. A store that is stopped can be removed about nine seconds later.
If the operator mounts only the leaving store's own disk, against the advice, the removal passes and twelve old files of twelve were lost, as on ccc43f8. That is open under [wrong-folders-hours-apart](wrong-folders-hours-apart.md), and no fix was tried for it.
