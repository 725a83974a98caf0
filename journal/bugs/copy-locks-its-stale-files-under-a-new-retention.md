# `sync --from` and `restore` locked the stale files that they were about to replace

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** The run gave the target the source's new retention, and then could neither replace nor delete the old copies, for seven years.

**Cause.** All rules were set before the files.

**Fix.** New and longer retentions wait for `Buckets.Finish`. If a name under one has failed or is only in the target, the run leaves the retention out, names that file and fails.

**Tests.** `TestANewRetentionLocksNoStaleCopy`, `TestNoRetentionGrowsOrLapsesWhileFilesAreReplaced`.

**Cost.** Files that clients create in the target during the run come under the new retention only at its end.
