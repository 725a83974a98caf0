# Through a link, another bucket's admin locked a file for a century

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** A retention of 99 years in a bucket that had only a link kept the file's owner from rotating or deleting it. The same key could make it cold, or have it indexed.

**Cause.** Retention, tier and index went by all of a file's names.

**Fix.** `Entry.Governs` decides for all three: only the file's own names count, or renamed ones once no own name is left. See [the design](../what-a-retention-allows.md).

**Tests.** `TestNoLinkTrashOrImportGetsRoundTheRules`.

**Cost.** A link from another bucket no longer brings a retention. Files that one has locked stay so.
