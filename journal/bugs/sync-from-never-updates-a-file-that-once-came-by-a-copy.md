# `sync --from` never updates a file that once came by a copy

**Found by** an outside test of [the fix for pinned copies](sync-from-replaces-a-pinned-copy-after-a-rotation.md).

**How it showed.** A restored log was pinned, its cluster was copied, and the log grew in the copy. No run in the other direction brought that back.

**Cause.** The mark `relabelled` replaced the whole note, and so held against every source.

**Fix.** The mark keeps the note's cluster, and counts only in a run from that. So does the ledger's.

**Cost.** None.

**Test.** `TestAChangedCopyFromElsewhereIsBroughtUpToDate`.
