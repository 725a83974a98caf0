# A restore could not bring back a retained file's lost bytes

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** `restore --overwrite` failed, and the file answered 410 for the rest of its retention.

**Cause.** An import could only add to a retained file, and the restore first had to read what was there.

**Fix.** `PATCH ?import-offset&lost` stores a range anew if each extent reads the same, or matches its chunk's checksum and MACs. The file keeps its dates and ETag. See [the design](../what-a-retention-allows.md).

**Tests.** `TestLostBytesOfARetainedFileComeBackOnlyIfTheyAreItsOwn`.

**Cost.** Bytes that cannot be checked stay lost: `retained-file-keeps-an-unprovable-loss`.
