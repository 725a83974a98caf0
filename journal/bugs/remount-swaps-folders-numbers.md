# A remount gave folders each other's inode numbers

**Found by** a search of other systems' public reports.

**How it showed.** Incremental tar reported renames that had not happened.

**Cause.** Each mount numbered its folders from the same start, in the order of their lookups.

**Fix.** The start is random. A number from the folder's path would be had by two folders after a rename.

**Cost.** After a remount, incremental tar takes all folders for new.

**Tests.** `TestAFolderHasNoOtherFoldersNumberOfAnEarlierMount`.
