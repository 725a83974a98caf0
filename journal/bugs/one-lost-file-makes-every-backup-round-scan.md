# One file with lost bytes made every round of the backup scan all files

**Found by** an outside test of backups, on real processes.

**How it showed.** Each round said `"scanned": true` until the file was replaced.

**Cause.** The feed would not bring the file up again, so the point kept no cursor.

**Fix.** From version 12 on, a point lists the ids of such files, and the next round asks for them beside the feed's.

**Tests.** `TestAFileWithLostBytesIsAskedForAgainWithoutAScan`.

**Cost.** One more export for each 1,024 such files in a round.
