# A restore could not bring back the lost bytes of a file of the audit trail

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** `restore --overwrite` reported the file as `failed`.

**Cause.** The check for newer lines returned the read's error.

**Fix.** A file of the backup's size is replaced like any other. A longer one gets the backup's bytes in place, and keeps its newer lines.

**Tests.** `TestARestoreMendsAFileOfTheTrail`.
