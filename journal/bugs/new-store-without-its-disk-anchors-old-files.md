# A new store without its disk is taken for a trusted one (open)

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** All three stores ran on wrong folders, and a fourth was added without its disk too. A compaction moved old files onto it, and they were lost when all four folders were dropped.

**Cause.** A store that has never run is not marked, as any first folder is empty.

**Fix.** None yet. **Left to try:** a store that joins while three or more are emptied could start as emptied too.

**Tests.** It is listed under [wrong-folders-hours-apart](wrong-folders-hours-apart.md). `TestOldFilesOutliveANewStoreOnAWrongFolder` is expected to fail.

**Cost.** None.
