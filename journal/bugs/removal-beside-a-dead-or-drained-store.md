# One dead or drained store lifted the refusal to remove an emptied anchor

**Found by** a tester of [that refusal](drain-of-an-emptied-anchor-loses-old-files.md), on real processes. The loss is older than it.

**How it showed.** Four stores of five ran on wrong folders, and the fifth was down. The one whose real disk had the only true copies was removed, and twelve old files were lost.

**Cause.** The refusal needed every store in the roster to be emptied.

**Fix.** An emptied store is not removed beside three other emptied ones (`mayAnchorOldFiles`).

**Tests.** `TestAnEmptiedAnchorIsNotRemovedBesideATrustedStoreThatHasNothing`. The tester's script passes.

**Cost.** After four disks were replaced within an hour, the removal of one of those stores waits for the operator's word.

**What remains.** A store that is down is still removed if a trusted one is in service, as a lost store must be replaceable. `faultload` has had to do that beside four emptied stores.
That is under [wrong-folders-hours-apart](wrong-folders-hours-apart.md), with `TestOldFilesOutliveARemovalWithOneDiskBack`.
