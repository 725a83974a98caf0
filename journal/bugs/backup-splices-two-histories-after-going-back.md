# After all nodes went back to a copy of their folders, the backup joined two histories of each log

**Found by** an outside test of backups and upgrades, on real processes.

**How it showed.** A restored log had lines of the history that was given up, and lacked acknowledged ones of the present. `backup`, `verify` and `restore` all succeeded, and no later round mended it.

**Cause.** A backup adds to what it has of a file id and rewrite version. Only a recovery changed that version.

**Fix.** A stale feed says whether a shard has begun a timeline since the cursor. The backup then drops each file that differs, and copies it whole. Each index names the cursor that its content belongs to, and an export that continues a file asks once more, for a restart during the round.

**Tests.** `TestABackupJoinsNoTwoHistoriesOfAFile`.

**Cost.** No cluster can tell going back from a restart of all of a shard's replicas. So after either, the files that have changed since the last round are read whole, once. Each round, and each export that continues a file, takes one more look at the feed. A backup that is spliced already needs `--full`.
