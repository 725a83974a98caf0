# Each `stat` of a large folder took seconds

**Found by** a review of [the fix of folders' times](folder-time-misses-other-clients.md), which had caused it.

**How it showed.** With five folders of a million names, `ls -l`, `find -maxdepth 0` and five times `mkdir -p` and `test -d` listed 20 million names, in two minutes. While a shard was down, each `stat` of a folder waited 20 s. The last release answered at once.

**Cause.** Each `stat` listed the whole folder. A path through a folder does not: that takes only a lookup.

**Fix.** Listings of folders with 1,000 names or more share a budget, and a failure is followed by a pause. A folder that is not listed shows the present. Nothing is cached, so no time of modification is too early.
Twenty times `mkdir -p` and `test -d` of a folder with 100,000 files took 0.2 s in the last release, 24 s before the fix and 1.3 s after it, in one run each on a very busy machine.
`ls -l` of 10,000 files took 0.3, 88 and 68 s. That grows only with the number of files, and [stays slow](../mount.md#why-ls--l-stays-slow).

**Rejected.** Reusing the last listing for a while, or listing only the first page: a cleanup by age could delete a folder that has just got a file. A budget for each folder would not bound `ls -l` of their parent.

**Cost.** Beyond the budget, a cleanup by age keeps a large folder, and a copy gives it the present. Its ctime stands still while it is open, or tar would report it as changed.

**Tests.** `TestStatsOfHugeFoldersListLittleAndShowNoOldTime`, `TestAHugeFolderKeepsItsCtimeWhileItIsOpen`, `TestStatsOfAFolderDoNotEachWaitForAStoppedShard`.
