# The store whose real disk has the only safe copy can be removed (open)

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** Old files were repacked while only one of four stores had its disk. That one then started on an empty folder too, and was drained and removed. With the other disks back, all ten files were lost.

**Cause.** A drain counts the copies in the folder that a store runs on, and knows nothing of its real disk.

**Fix.** None yet. **Left to try:** a removal could wait for the operator's word while all stores are emptied.

**Tests.** It is listed under [wrong-folders-hours-apart](wrong-folders-hours-apart.md). `TestOldFilesOutliveTheRemovalOfTheirEmptiedAnchor` is expected to fail.

**Cost.** None.
