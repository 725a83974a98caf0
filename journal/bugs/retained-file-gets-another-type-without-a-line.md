# `?mtime` gave a retained file another type

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** With `Quarry-Type-Hint`, a `write` key had a retained PDF served as an image, and the audit trail had no line.

**Cause.** The hint travels in other fields than the judge looked at.

**Fix.** A retained file takes a type only if it has none, also from an import. On any other file, replacing a type has a line in the trail.

**Tests.** `TestNoLinkTrashOrImportGetsRoundTheRules`, `TestEachChangeOverHTTPHasItsLines`.

**Cost.** A `chmod` on a mount cannot open a retained private file.
