# A write into a restored gap gets an old time

**Found by** an outside test of reads by time.

**How it showed.** A file that ended in a gap was restored. `?since` left out a line that was then written there.

**Cause.** The import stored the gap as zeros with the time of the last change, and an overwrite keeps the time of the bytes that it replaces.

**Fix.** The gateway counts the zeros at the end of an import, and the shard drops those that the times call a gap. The times alone will not do, as they may be of another version. A sparse restore does not write such zeros.

**Cost.** It needs version 10 of the cluster. Files that were restored earlier keep their zeros.

**Test.** `TestAWriteIntoARestoredGapAtTheEndGetsItsOwnTime`, `TestEachWayOfRestoringLeavesTheGapAtAFilesEnd`.
