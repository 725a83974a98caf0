# A seek to the end gave `ESTALE` after another host's truncation

**Found by** an outside test of the mount.

**How it showed.** Python's `RotatingFileHandler` dropped a record, if the log had been copied with `sendfile`.

**Cause.** The mount drops the old version's pages during the seek's GETATTR, so the kernel discards that answer.

**Fix.** Before it answers, the mount runs `stat` on the caller's descriptor, whose answer the kernel keeps. Answering first was rejected: the kernel would put zeros into a page that is being sent.

**Tests.** `TestEachCallFindsARewriteOfAFileThatWasSent`.

**Cost.** One process for each such inode. A caller that is hidden from the mount still gets `ESTALE` once.
