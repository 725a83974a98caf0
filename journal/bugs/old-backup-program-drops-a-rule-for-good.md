# An old backup program drops a file's rule for good

**Found by** an outside test of backups and upgrades.

**How it showed.** A follower of 2bcc5d75 ran on after an upgrade. A file that was restored much later ignored a lengthened rule.

**Cause.** It left out the fields that it did not know, but stored the stamp of the whole description. The new program found the stamp equal.

**Fix.** An index names its writer's protocol. The stamps and the cursor of an earlier one do not count, so the next round stores all those descriptions again. The steps of an upgrade name the backup. To refuse old programs would have stopped their backups, which is worse.

**Cost.** One scan after each upgrade, which reads no bytes. 2bcc5d75 refuses a place once it has a point from [after the finish](going-back-loses-the-backup.md). Points that an old program has made still lack those fields.

**Test.** `TestDescriptionsThatAnEarlierReleaseHasStoredAreFetchedAgain`.
