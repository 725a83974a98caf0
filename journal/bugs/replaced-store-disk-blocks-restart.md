# After a store's disk was replaced, a power cut with one meta node down stopped the cluster

**Found by** an outside test of [the fix for empty voters](empty-voter-outvotes-a-saved-write.md), which caused it.

**How it showed.** A store got a new disk, and the cluster healed. After a power cut all nodes but one meta node returned, and nothing was served. The status named no store, and pointed to `quarry node revive`.

**Cause.** At each start, a store doubted all points on a marked folder, also those that it had written there itself until the cut.

**Fix.** `node/doubts.go`. A marked folder notes which groups are still in doubt, with a generation that the identity has too. If they agree at a start, the store doubts only those groups.
A start on any other folder ends that count. While groups wait, the status names the stores of the panel that the roster has as marked, and says when a mark may be deleted.

**Rejected.** A note in the folder alone. It would also vouch for an old copy of that folder, and for one that returns after the real disk has run.

**Cost.** Two small files are written each minute while a folder is marked. A copy of a marked folder that is under a minute old, or goes back together with the identity, passes for the folder itself, as with an unmarked one.
A store that was given an old copy, and not an empty disk, still doubts each group that no leader had written to by the last note. A restart without a meta node then waits until the operator deletes the mark.

**Tests.** `TestAReplacedStoreDiskCountsAfterAPowerCut`, `TestAMarkedFolderIsDoubtedAgainIfTheStoreHasRunOnAnother` and `TestTheStatusNamesAMarkedStoreThatARestartWaitsFor`.
