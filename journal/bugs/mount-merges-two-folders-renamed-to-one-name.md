# Two folders that were renamed to one name were merged

**Found by** an outside test of the mount.

**How it showed.** Two hosts each renamed a folder to the same name. Both succeeded, and the target had the files of both.

**Cause.** Only the source was claimed, so both found the target empty.

**Fix.** The target is claimed too, and whoever finds that claim gets `ENOTEMPTY`. With `RENAME_NOREPLACE` the marker replaces none.

**Rejected.** A condition on the marker alone: a target that has got its marker and no file yet looks like an empty folder, which a rename may replace.

**Cost.** Two more requests. A target's key must leave room for the claim's nine bytes.

**Tests.** `TestOnlyOneFolderIsRenamedToAName`.
