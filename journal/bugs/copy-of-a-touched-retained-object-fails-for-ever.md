# After an empty append to a retained object, `sync --from` never succeeded again

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** The append dropped the original's ETag and checksums, and the copy had to keep its own. A retained file that had grown by a long run of zeros failed too.

**Cause.** An import without bytes kept the copy's checksums, and one with holes was not tried.

**Fix.** Such an import may drop checksums, but still sets none. New holes are sent as zeros.

**Tests.** `TestNoLinkTrashOrImportGetsRoundTheRules`, `TestARestoreBringsRetentionsAndBreaksNone`, `TestASectionHasZerosForHoles`.
