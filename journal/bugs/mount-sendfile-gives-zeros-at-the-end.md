# `sendfile` gave zeros in place of the newest bytes (open beside a synced appender)

**Found by** an outside test of the mount.

**How it showed.** Under load, 1 to 3 of 1,400 calls had zeros at the end of a file to which another host was appending.

**Cause.** The cached last page is filled up with zeros. The kernel adopts an answer's size first, and drops the pages after, so a reader in between takes those zeros for content. If the page is being read, that lasts as long as the request.
A `stat` already dropped the pages before it raised the size. A lookup did not, and neither did a `stat` of a file that had once been longer.

**Fix.** A lookup of a file that is open for reading does as a `stat` does. A former size stops counting once a read for the cache has met the new end, as the kernel lowers its size there.

| calls with zeros, of six readers in eight seconds | before | after, in four runs |
|---|--:|--:|
| each opens the file | 41 of 33,740 | 0 of 112,760 |
| the same after it was shortened | 422 of 55,600 | 0 of 118,320 |
| all use `fstat` after it was shortened | 790 of 282,060 | 0 of 247,460 |

**Cost.** A lookup that finds such a file longer reads one byte, and waits up to ten seconds for the stores.

**Still open.** Beside an appender with `O_SYNC` the mount [must not raise the size](mount-sendfile-gives-bytes-of-no-version.md). A drop alone makes the kernel discard the answer, so the size would never rise.
Repeating a read that a larger size has crossed was tried, and took 978 such calls in 310,000 only to 801. The first read after a file was shortened is not covered either.
By the kernel's code, a reader that is preempted between taking the page and reading the size can get zeros in any case. That was not seen.

**Tests.** `TestSendfileThatCrossesALookupGetsNoZeros`, `TestSendfileGetsNoZerosFromAFileThatWasOnceLonger`. `TestSendfileGetsNoZerosBesideASyncedAppender` is expected to fail, as part of [the cache's bug](sendfile-goes-by-the-kernels-cache.md).
