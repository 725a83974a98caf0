# Three unnoticed wrong folders lose files

**Found by** the tests of [wrong-folders-hours-apart](wrong-folders-hours-apart.md), which were later changed to copy the slabs back themselves.

**How it showed.** Three stores run on folders that are later dropped: new stores whose disks were never mounted, or copies of which one is too recent to be noticed. Files that were repacked or drained onto them are lost.

**Cause.** The cluster frees old copies once three folders that it trusts have the bytes.

**Fix.** None is possible. Take the same history, but let the operator keep those three folders. Every byte that any node has read or received is the same until the swap. In that history the cluster must finish the drain and free the old copies, or no store could ever be replaced. So it does so in the other too. The loss then equals that of three disks at once.

**Test.** `TestOldFilesOutliveStoresThatRanOnBackups` and `TestOldFilesOutliveDrainsOntoThreeNewStoresWithoutTheirDisks` have their strict forms again, and are marked. Two others show that the runbook saves the files.
