# A second round of empty folders lost the files of the first

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** All disks were replaced, and files written on the new ones. Before the operator had confirmed those, all stores restarted without them. A repack then lost all ten files with the wrong folders.

**Cause.** A store that went from one untrusted folder to another was emptied throughout, so the files did not count as older than its mark.

**Fix.** The mark names the incarnation that made it, and the roster dates a store's emptying anew when that changes.

**Tests.** `TestOldFilesOutliveASecondRoundOfEmptyFolders`.

**Cost.** A field in the roster, and a few bytes in the mark.
