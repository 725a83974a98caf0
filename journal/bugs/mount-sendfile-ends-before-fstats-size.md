# `sendfile` ended before the size that `fstat` had shown

**Found by** an outside test of the mount.

**How it showed.** Another host appended, and three readers each sent as many bytes as their `fstat` showed. In 6 to 8 % of the rounds, the file ended sooner.

**Cause.** The kernel gives an answer to its caller, but does not adopt it if another has crossed it.

**Fix.** A `stat` of a file that is open for reading raises the kernel's size by a notification before it is answered.
That makes the kernel discard the answer, and only an answer can lower the size. So it is left out while the file is shorter than before a rewrite, and there [the early end remains](sendfile-goes-by-the-kernels-cache.md).
An outside test of the fix found that the kernel then also discarded the lookups of other threads' opens, in about 1 % of them under load. So an open does the same.

**Cost.** A read of one byte for each such `stat` or open that finds the file longer.

**Tests.** `TestSendfileReachesTheSizeOfAnFstatThatOthersHaveCrossed`, `TestAnOpenDoesNotRelyOnASizeThatTheKernelMayHaveDiscarded`. `TestASeekFindsTheEndOfAFileThatGrowsAndIsShortened` guards the other direction.
