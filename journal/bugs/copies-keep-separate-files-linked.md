# Copies keep separate files linked

**Found by** an outside test of the copying commands.

**How it showed.** Two files had equal bytes and times, and a link passed from one to the other between two runs of `sync --from` or `restore`, with `--overwrite`. The target then had one file with all the names, so a put to one destroyed the other.

**Cause.** A name counted as present by size, time and bytes, whatever other names its file had.

**Fix.** If a file in a cluster has further names, the source is asked whether one of those belongs to another file of that size and time. If so, the file counts as different, unless its note says that it is a copy of this one. A folder cannot tell a file's other names, so there the first of two equal files claims the inode, and the second counts as different.

**Cost.** One more request to a running source in that case. A folder whose equal files have been merged into hard links gets `taken` for them, and `--overwrite` parts them.

**Tests.** `TestALinkThatPassesBetweenEqualFilesLeavesThemSeparate`, `TestARestorePartsEqualFilesThatHaveBecomeLinks`.
