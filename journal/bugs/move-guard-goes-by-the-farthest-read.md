# The guard of S3's moves went by the farthest read

- **Found by** an outside test of that guard, before its release.
- **It showed:** A look at a log's last bytes, or an overwrite of its first, let a delete take lines that the key lacked. A read of 100 bytes beyond 5 MiB of a finished log had its delete refused.
- **Cause:** The record had only where the farthest read ended, and an overwrite counted as a put.
- **Fix:** It has the ranges themselves. A download that stops short counts only if the file had lately grown. A put is known by its sums.
- **Test:** `TestADeletionIsRefusedUnlessTheRangesCoverTheGrowth` and `TestAnOverwriteDoesNotHideAnAppend`.
