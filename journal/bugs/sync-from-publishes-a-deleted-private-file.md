# `sync --from` publishes a deleted private file

**Found by** an outside test of backups and upgrades.

**How it showed.** The source deleted a private file and opened its prefix. The next run with `--overwrite` showed the earlier copy to anyone.

**Cause.** Buckets got their settings before the stale copies were replaced or deleted. There were three more ways: `restore --overwrite` reopened a prefix over later files, a restore put a private file under a prefix that had been opened since, and `sync --from` did not notice that the source closed a prefix during the run.

**Fix.** Both commands close prefixes first. They open them last, and only if a listing shows nothing but files that the run has placed. `sync --from` reads the source's public prefixes again after it has described each page of files.

**Cost.** The run keeps the keys under such a prefix in memory. To restore a file from before its prefix was opened takes `--to`, or closing the prefix. A client that writes to the target between the listing and the opening is not noticed.

**Test.** `TestAPrefixOpensOnlyOnceItsPrivateFilesHaveGone`, `TestAPrefixThatTheSourceClosesDuringARunGetsNoMoreFiles`, `TestARestoreMakesNoPrivateFilePublic`.
