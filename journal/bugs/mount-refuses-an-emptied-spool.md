# An emptied spool folder took no new files

**Found by** an outside test of the mount's fixes.

**How it showed.** Another client moved the last file out of a folder without a marker, or deleted it while it had a link elsewhere. A program in that folder got `ESTALE` for each new file.

**Cause.** [The check before a new name](mount-brings-back-a-folder-that-has-gone.md) shared the rule of listings, for which a file that is found elsewhere may mean a rename of its folder.

**Fix.** A new name is refused only if the marker has gone, a file has the folder's place, or a marker's note tells of its rename. Listings stay wary, since a wrongly empty one can make `rsync --delete` lose files.

**Cost.** A write brings back a folder without a marker whose rename has left no note, as in the last release.

**Tests.** `TestASpoolTakesNewFilesAfterItsLastHasLeft`.
