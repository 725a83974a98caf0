# A `write` key could shorten a retained file's life

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** `?expiry` with the retention's end made a permanent file vanish at that moment. An import with `after` and a rule with `existing` could do the same.

**Cause.** The new expiry was compared with the retention's end, and not with the file's life.

**Fix.** `Entry.KeepsLifeWith` also demands the present life, now and after any later write. A rule with `existing` spares the files that are retained then.

**Tests.** `TestNoLinkTrashOrImportGetsRoundTheRules`.
