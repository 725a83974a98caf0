# `sync --from` spares its own copy in a cluster before version 10

**Found by** reading the code of imports.

**How it showed.** The source renamed an older file over one that had been copied. `--overwrite` said that the copy "was written later here", and exited with 1.

**Cause.** Only version 10 keeps the note `copy_of`. Without it, a copy looks like a file that a client has put at that time.
For the same reason `--delete` left the copies in a bucket that the source had deleted, and a run could not mend its own flawed copy.

**Fix.** For such a target the command keeps the notes on its own host, as `sync` does, by a fingerprint of the copy's name, size, times and attributes. It writes them before the copies, and still reads them after the upgrade is finished.
To go by the time of the source's rename was rejected: a link moves that time too, and would then undo a client's write. A note among the headers would outlast appends, and be shown to readers.

**Cost.** 67 bytes on disk for each version of a name, and about twice that in memory. A run without those notes, as on another host, still spares the copy and says so. So does one whose source's clock is so far ahead that the import has changed the times.

**Test.** `TestACopyIntoAnUnfinishedUpgradeFollowsARenameOverAYoungerFile`.
