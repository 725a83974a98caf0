# Suspicions about backups, restores and copies

| suspicion | what became of it |
|---|---|
| The backup's unit begins a new backup beneath a missing mount | [fixed](../bugs/follower-starts-beneath-a-missing-mount.md); a backup without `--follow` only warns |
| A proxy's 404 counts as a missing object, and an ignored range as damage | [fixed](../bugs/backup-trusts-a-proxys-answers.md) |
| The second copy of an index is not tried if the download of the first breaks off | [fixed](../bugs/backup-trusts-a-proxys-answers.md) |
| A key file with spaces around the key is refused | fixed: `TestAKeyMayHaveSpacesAroundIt` |
| A verification names another cluster's file as lost | fixed: `TestAVerificationTellsTheFilesOfTwoClustersApart` |
| A repeated put notes a wrong sum | [fixed](../bugs/copies-are-not-read-back.md) |
| A restore without the bucket of a file's rule makes it permanent | [fixed](../bugs/partial-restore-makes-files-permanent.md) |
| A point keeps files that a shortened rule has ended | [fixed](../bugs/backup-keeps-files-that-a-shorter-rule-has-ended.md) |
| A copy into a cluster before version 10 stays "newer" | [open, with a test](../bugs/sync-from-before-the-finish-spares-its-own-copy.md) |
| A backup into its own cluster's S3 copies itself | did not show: the command refuses, with exit code 1 |
| On exFAT, `get -r` makes one file of two names and succeeds | did not show in five runs: each named one as failed, with exit code 9 |
| From an earlier release, `--overwrite` replaces a write of the same second | did not show in `TestACopyOfWhatMaySlideDoesNotExpireFirst`; the allowance of a second is gone from the code |
| `--full` drops a last good version | fixed earlier: `TestALastGoodVersionFollowsItsFilesRename` |
| A rename over a younger file is never copied | fixed earlier: `TestARenameOverAYoungerFileIsCopiedButNotUndone` |
| An interrupted restore never sets a quota | fixed earlier: `TestABucketHasItsQuotaBeforeItsFilesAndGetsThemAll` |
| The documented script takes a replaced file | fixed earlier: `TestTheDocumentedScriptTakesANamesPresentFile` |
| `?since` once gave more bytes in a copy than in its source | not tried |
| A following backup falls behind for good | did not show in one run of `SECONDS_OF_LOAD=170 scripts/backup-bench.sh follow` on 32 cores. Beside 50 MB/s of appends, a round read about 1 GB in 6 to 15 s of its 20, and the longest lag was 33 s |
