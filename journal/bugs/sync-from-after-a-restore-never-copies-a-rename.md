# `sync --from` after a restore never copies a rename

**Found by** an outside test of the copying commands.

**How it showed.** The new cluster was filled from the old one's backup. After the source had renamed an old file over a young one, each run called the restored file newer.

**Cause.** Only `sync --from` left the note that tells a copy from a client's work.

**Fix.** A restore leaves a note with the id of the cluster that was backed up. It differs from that of `sync --from`, so `--quick` still compares those bytes. A file without a note that a run finds equal is noted in the ledger on that host, which covers earlier restores and clusters before version 10. There, a rename that comes before the first run is still refused.

**Cost.** About 35 bytes in the entry of each restored file.

**Tests.** `TestARenameIsCopiedIntoARestoredCluster`, `TestAFileThatWasFoundEqualCountsAsACopy`.
