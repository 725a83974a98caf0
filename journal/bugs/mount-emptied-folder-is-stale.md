# An emptied folder could not be listed

**Found by** an outside test of the mount's fixes.

**How it showed.** Another client deleted the last file of a folder without a marker. A shell in that folder got `ESTALE` from `ls`.

**Cause.** Since [listings are whole or fail](mount-lists-a-renamed-folder-short.md), every folder without keys counted as renamed.

**Fix.** The mount remembers the ids of the files that such a folder last had, up to 64. Once it has no keys, the mount searches for them as for an open file. Only if a complete search finds none is the listing empty.

**Rejected.** An empty listing for every folder that had gone before it was opened: `rsync --delete` from a renamed folder would empty its target. Remembering only the first file: that is often the oldest log, and the first to expire. A key that records the rename under the old name would keep the folder or its parent alive.

**Cost.** A lookup of a folder without a marker may list 64 keys in place of one. Listing an emptied folder lists the buckets twice. A folder whose files were moved out still gives `ESTALE`.

**A later fix.** If all remembered files were deleted, and files that came later were renamed with the folder, the listing was empty. So a rename now notes the old place in the folder's marker, with the former places of the folders above it, and the search also reads the markers that are newer than the remembered files. That also tells an emptied folder of over 64 files from a renamed one. It costs a rename one more write, and a look at each folder above. A mount of the last release leaves no note, and a marker that has content gets none.

**Tests.** `TestAnEmptiedFolderListsNothingAndARenamedOneFails`, `TestARenamedFolderIsNotListedAsEmptyAfterAllItsFilesWereReplaced`, `TestAFolderIsNotListedAsEmptyAfterRenamesAboveIt`.
