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
| A copy into a cluster before version 10 stays "newer" | [fixed](../bugs/sync-from-before-the-finish-spares-its-own-copy.md) |
| A backup into its own cluster's S3 copies itself | did not show: the command refuses, with exit code 1 |
| On exFAT, `get -r` makes one file of two names and succeeds | did not show in five runs: each named one as failed, with exit code 9 |
| From an earlier release, `--overwrite` replaces a write of the same second | did not show in `TestACopyOfWhatMaySlideDoesNotExpireFirst`; the allowance of a second is gone from the code |
| `--full` drops a last good version | fixed earlier: `TestALastGoodVersionFollowsItsFilesRename` |
| A rename over a younger file is never copied | fixed earlier: `TestARenameOverAYoungerFileIsCopiedButNotUndone` |
| An interrupted restore never sets a quota | fixed earlier: `TestABucketHasItsQuotaBeforeItsFilesAndGetsThemAll` |
| The documented script takes a replaced file | fixed earlier: `TestTheDocumentedScriptTakesANamesPresentFile` |
| `?since` once gave more bytes in a copy than in its source | [fixed](../bugs/since-begins-with-a-copied-gap.md) |
| A full restore after one with `--prefix` names links as taken | [fixed](../bugs/full-restore-takes-a-partial-one-for-other-files.md) |
| A copy into empty buckets finds names there already | [fixed](../bugs/sync-from-doubts-a-file-that-ends-in-a-gap.md) |
| A full place in S3 cannot be pruned | [open, with a test](../bugs/full-bucket-cannot-be-pruned.md) |
| 2bcc5d75 refuses a backup after the cluster has gone back to it | [fixed](../bugs/going-back-loses-the-backup.md) |
| Nothing tests that `sync` reads back the tail of a local file | it does read it back: `TestATailThatItsDiskHasSpoiltFails` |
| A point publishes a file that came and went while its prefix was closed for a part of one round | not tried; by [the code](../bugs/restore-publishes-a-file-deleted-during-the-round.md) it would |
| Files that people write are misread in other encodings, line ends or spellings | did not show in 96 variants of `cluster.json`, a plan, a backup's key, a token and an S3 secret. A key file whose lines end in CR alone is now read, and a malformed `cluster.json` is refused with its line |
| A following backup falls behind for good | did not show in one run of `SECONDS_OF_LOAD=170 scripts/backup-bench.sh follow` on 32 cores. Beside 50 MB/s of appends, a round read about 1 GB in 6 to 15 s of its 20, and the longest lag was 33 s |
