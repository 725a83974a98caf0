# An `fstat` left old pages in the cache

**Found by** an outside test of the mount.

**How it showed.** Another host rewrote a file at the same size within one second. `fstat` and `sendfile` went on giving the old bytes.

**Cause.** The kernel drops a file's pages only if its size or its time has changed. A time that a program preserves hides a rewrite in the same way.

**Fix.** A `stat` that finds a new rewrite version at the same size has the pages dropped. At another size it leaves that to the kernel, which would discard the answer after a drop.

**Tests.** `TestAnFstatShowsSendfileARewriteOfTheSameSizeAndTime`. An outside test found that the first fix misjudged the kernel's size after a local append, which `TestASeekFindsTheEndAfterAnAppendToAFileThatAnotherHostHasEmptied` now guards.
