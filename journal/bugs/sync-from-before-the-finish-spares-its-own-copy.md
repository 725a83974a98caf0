# `sync --from` spares its own copy in a cluster before version 10

**Found by** reading the code of imports.

**How it showed.** The source renamed an older file over one that had been copied. `--overwrite` said that the copy "was written later here", and exited with 1.

**Cause.** Only version 10 keeps the note `copy_of`. Without it, a copy looks like a file that a client has put at that time.

**Fix.** None; it is open. To go by the time of the source's rename was rejected: a link moves that time too, and would then undo a client's write. A note among the headers would outlast appends, and be shown to readers.

**Cost.** The operator must delete the copy.

**Test.** `TestACopyIntoAnUnfinishedUpgradeFollowsARenameOverAYoungerFile` is expected to fail.
