# `sync --from` misses a longer life

**Found by** an outside test of backups and upgrades.

**How it showed.** Between two runs, a log passed through a year-long rule and got its name back. The second run called the copy equal, and that expired a year early.

**Cause.** `restore` and `sync --from` each had their own comparison, and both left out `LeastLife`, `RuledAs`, `SlidesAs` and `Ingested`. One took any longer TTL for a longer life, even if it did not slide.

**Fix.** There is one comparison, `File.CheckCopy`. A copy must outlast its source both from the creation and from the last change, and follow the same names.

**Cost.** Such a file is copied again, bytes and all. Without `--overwrite` it is `taken`.

**Test.** `TestCopiesHaveAllThatDecidesTheirFilesLives`, `TestACopyMayOnlyLiveLongerByRules`. `TestEachFieldOfADescriptionIsComparedOrHasAReasonNotToBe` fails when a description gains a field that is not compared.
