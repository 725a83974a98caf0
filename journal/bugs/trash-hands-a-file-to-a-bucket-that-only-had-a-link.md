# Through its trash, a bucket's admin read another bucket's file

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** A log's second name was renamed into another bucket, whose admin turned on a trash and deleted the name. When the log was truncated, its content landed in that trash as the bucket's own. If that bucket was full, the truncation got 507.

**Cause.** `TrashAs` kept the lost name, but not that it was a guest.

**Fix.** The copy in the trash is a guest if the name was. That shows from the file's own bucket, so older entries and backups are right too. A file without one has `trash_as_guest`. A guest's full trash takes nothing and refuses nothing.

**Tests.** `TestATrashKeepsAGuestAsAGuest`, `TestTheQuotaOfAGuestsTrashStopsNoTruncation`, `TestNoLinkTrashOrImportGetsRoundTheRules`.
