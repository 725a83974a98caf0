# The store whose real disk has the only safe copy can be removed

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** Old files were repacked while only one of four stores had its disk. That one then started on an empty folder too, and was drained and removed. With the other disks back, all ten files were lost.

**Cause.** A drain counts the copies in the folder that a store runs on, and knows nothing of its real disk.

**Fix.** No store is removed while all are emptied, a rule that has since been [widened](removal-beside-a-dead-or-drained-store.md). The drain ends as before, and gives up nothing for good, since a member's real disk is used when it returns.
The refusal says to mount all missing disks, and to delete the mark in each right folder. A dead store needs no word for itself.

**Tests.** `TestOldFilesOutliveTheRemovalOfTheirEmptiedAnchor` and `TestALostStoreAmongEmptiedOnesIsRemovedOnTheOperatorsWord`. On real processes, ten files of ten were lost before.
Now `quarry node remove` ends with the refusal, and succeeds once the disks are back, with no file lost.

**Cost.** After all disks of a cluster were replaced within an hour of each other, a removal or replacement of a store waits for the operator's word.

**What remains.** One trusted folder ends the refusal. An operator who mounts only some of the disks against its advice, removes the store, and then drops three wrong folders with their `.slab` files, can still lose files:
`TestOldFilesOutliveARemovalWithOneDiskBack` is marked, under [wrong-folders-hours-apart](wrong-folders-hours-apart.md). To the cluster, that is a new disk that was vouched for and then three lost at once.
