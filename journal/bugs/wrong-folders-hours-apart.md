# Wrong folders that came into use hours apart can cost old files

**Closed** by [letting only the operator vouch for a folder](../who-vouches-for-a-folder.md). What no rule can end is [a stated limit](../../docs/guarantees.md#stores-on-wrong-folders). The rest of this entry is from before.

**Found by** someone who is not recorded. It was first noted as what remained after the fix of [unmounted-store-disks-lose-old-data](unmounted-store-disks-lose-old-data.md). An independent review found the case with backups.

**How it showed.** Two stores started on empty folders, and two more an hour later. After another hour old files went cold. When all four real disks were put back at
once, and the wrong folders' `.slab` files left behind, some of those files were lost.

**Cause.** No missing mount betrayed the folders, so each was [trusted after an hour](unmounted-store-disks-lose-old-data.md).

**Fix.** None. To the cluster this history is the same as four disks that were replaced, two at a time, and then all lost at once. Only the operator can tell them apart.
Asking for the operator's word after every new disk would keep the old files, but would stop repacks and drains in a cluster that should heal by itself. Even that cannot
save what users wrote to those folders, since empty stores must take writes. No byte is deleted: moving the `.slab` files as the runbook says brings all of them back.

**Tests.** `TestOldFilesOutliveDisksThatWentMissingHoursApart`, which is marked.

**Cost.** None.

## New stores

**How it showed.** Three stores were added without their disks, and the old ones drained. With the disks mounted and the wrong folders dropped, an old file was lost.
One such store is enough if it replaces the last trusted one beside three emptied ones. `TestOldFilesOutliveDrainsOntoNewStoresWithoutTheirDisks` is marked.

**Cause.** Every first folder is empty. A new store [marks its own](new-store-without-its-disk-anchors-old-files.md) only beside three marked ones, and only until a trusted store is drained.

**Attempts that were not kept.** With every added store marked, and no drain to end that, the test passes. But a lost store could then not be replaced without the operator's word (`TestADeadStoreCanBeRemovedWhileOthersAreEmptied`).
If a drain does end the marks, a cluster that grew from three stores to six on the right disks was still unhealthy after 70 minutes, and had a cold file as three copies in place of a stripe.
Until the disks are mounted, the right history and the wrong one are the same.

## Backups (partly fixed)

**How it showed.** An independent review found the same loss with three stores that start on backups of their own folders. Any repack then moved old files onto those, and so did
a [rescue](stopped-home-stops-repair.md), while repacking was paused too.

**Cause.** Only an empty folder was marked.

**Fix.** A store counts generations, in its folder (`WITNESS.generation`) and with its identity (`generation`). It begins one when it starts, when it stops, and each minute.
A folder that is behind the identity is marked like an empty one, and the same rules end the mark. The folder is written first, so no crash and no failed write puts a current one behind.
A count that is damaged or cannot be written marks nothing and stops nothing. No generation begins on a marked folder, so the real disk is trusted at once when it returns.

**Tests.** `TestOldFilesOutliveStoresThatRanOnOlderBackups`, `TestOneStoreOnABackupIsTrustedAfterAnHour`, `TestNoPowerCutMakesAStoresFolderLookOld`.

**Cost.** Two small files, and four fsyncs a minute on each store. A hung disk delays a store's stop by a second. Restoring three or more stores within an hour now needs the operator's word, as three new disks do.
A real disk that returns after another folder was trusted in its place is marked, as it is the older one.

**What remains.** `TestOldFilesOutliveStoresThatRanOnBackups` stays marked. It has the first two of these.

- A backup of the last generation is not noticed. One that was taken after its store had stopped is the same as the real disk, byte for byte. One from the minute before a crash has the same count too.
- If all stores are marked, repacks of later writes go on, and [only those of older bytes wait](rolling-restart-on-empty-folders-loses-old-files.md). Stopping all would leave a cluster of three stores without repacks once each had been restored or replaced within an hour, until an operator came.
- A backup is not noticed if the identity went back with it, or could not be written since.
- Backups that come into use hours apart are trusted one after the other, like the empty folders above.

**Attempts that were not kept.** One noted the inode of `WITNESS.generation` with the identity, and marked a folder in which it had changed. That exposes a backup that was made by copying files,
but no snapshot or image of a disk. The other let all repacks wait when all stores are marked. On simulated disks:

| | now | inodes | inodes and waiting |
|---|---|---|---|
| `TestOldFilesOutliveStoresThatRanOnBackups`, with copied files | loses the file | loses the file | passes |
| three of six stores run on copies from their last stop | loses old files | safe | safe |
| three of six had their right folders copied to other disks, and the other three lack their mounts | safe | **loses old files** | safe |
| the disks of all three stores are replaced in turn, each once the cluster is healthy | repacks go on | repacks go on | **no more repacks** |

Inodes alone cause a new loss. They mark right folders too, and once all stores are marked no repack is anchored. A file system whose inode numbers change at each mount would do that at every power cut.
Waiting, with inodes or without, breaks the promise that a lost disk needs only a start on an empty folder. Over an hour after the last replacement, a file of 20 appends still had 20 extents, and a forced
repack failed. That lasts until an operator deletes the marks. Nor can waiting be kept for the wrong folders alone: until the old disks return, the two histories are the same.

**Review.** An independent review tried to have a current folder taken for an old one. On real processes it tried restarts of `quarry up`, SIGKILL, an identity that takes no new files,
a folder that turns read-only before the stop, and torn counts on either side. On a simulated disk it had each call that begins a generation fail in three ways, or hang, and then cut the power. Nothing was marked.
By reading, it takes two faults at once: neither count can be read, and only the folder's can be written, which then begins again at one. That costs a mark, and no data.
The count is written into a full disk's reserve, as `WITNESS` is, and less often. Three stores that were restored on real processes were marked, and their real folders were trusted on their return.

It found that the advice for a marked store lost data. The runbook and the status said to move the wrong folder's `*.slab` files into the right one, which was harmless while only empty folders were marked.
A backup has shorter files of the same names. With three stores, `mv` destroyed every copy of ten acknowledged appends, and with `mv -n` nothing was lost. Both now say to overwrite nothing (`TestTheStatusWarnsOfOverwritingSlabsWithOldCopies`).
