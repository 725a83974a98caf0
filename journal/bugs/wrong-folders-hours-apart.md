# Wrong folders that came into use hours apart can cost old files (open)

**How it showed.** Two stores started on empty folders, and two more an hour later. After another hour old files went cold. When all four real disks were put back at
once, and the wrong folders' `.slab` files left behind, some of those files were lost.

**Cause.** No missing mount betrayed the folders, so each was [trusted after an hour](unmounted-store-disks-lose-old-data.md).

**Fix.** None. To the cluster this history is the same as four disks that were replaced, two at a time, and then all lost at once. Only the operator can tell them apart.
Asking for the operator's word after every new disk would keep the old files, but would stop repacks and drains in a cluster that should heal by itself. Even that cannot
save what users wrote to those folders, since empty stores must take writes. No byte is deleted: moving the `.slab` files as the runbook says brings all of them back.

**Tests.** `TestOldFilesOutliveDisksThatWentMissingHoursApart`, which is marked.

**Cost.** None.

**Backups.** An independent review found the same loss with three stores that start on backups of their own folders, which nothing marks. Any repack then moves old files onto those, and so does
a [rescue](stopped-home-stops-repair.md), while repacking is paused too. A backup that was taken as its store stopped is the same as the real disk, byte for byte. Putting the real disks back later is then
a rollback of every copy of a slab, and no fix exists for that. An older backup could be noticed by a position in the store's identity, which was not tried. `TestOldFilesOutliveStoresThatRanOnBackups` is marked.
