# `sync --from` skips a file that is renamed during its run

**Found by** an outside test of the copying commands.

**How it showed.** A file was renamed into a bucket that had been listed. The run exited with 0 without it, and `--delete` removed its earlier copy.

**Cause.** The run made one pass over the names.

**Fix.** The run begins with a census, and owes each id until it has reported the file. An id is owed again when the name of its copy turns out to be extra, or passes to another file. Owed files are looked up by id and copied before anything is deleted. For that, a run may replace its own unchanged copies without `--overwrite`. A release without a census is listed once more instead, so there a file can still escape if it is renamed behind both listings.

**Rejected.** Copying the names that the target lacks in a last pass. That misses a rename over an existing name and a rename during that pass, and it chases the new files of live writers.

**Cost.** A census for each run, and up to 100 bytes of memory for each name (an estimate).

**Tests.** `TestAFileThatIsRenamedDuringARunIsCopied`, `TestALongRotationDuringARunIsFollowed`, `TestAFileThatMovesIntoANewBucketKeepsItsCopy`.
