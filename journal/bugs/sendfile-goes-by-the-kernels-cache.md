# sendfile goes by the kernel's cache (open)

**Found by** an outside test of the mount.

**How it showed.** `sendfile` on an open descriptor ended before another host's append. And a descriptor that was opened after a file had been replaced got the old version, which an earlier reader had put into the cache.

**Cause.** The kernel's `fuse_splice_read` calls `filemap_splice_read` even with direct I/O. That stops at the kernel's size, and takes any page that is cached, without a request. All descriptors of a file share its pages.

**Fix, in part.** Once an opening has found a newer version, no reader may put an older one into the cache. That reader gets `ESTALE`.

**Still open.** Where the kernel sends no request, the mount can neither answer rightly nor fail the call. Refusing all reads for the cache would not reach the stop at the size, and would break `mmap` and most web servers. A patch of 2026 makes the kernel use `copy_splice_read`, which asks each time. [Other ways](../mount.md#without-the-kernels-caches) were weighed.

**Tests.** `TestSendfileOfANewOpeningGetsNoOlderReadersVersion`. `TestSendfileFindsWhatAnotherHostAppendsToAnOpenFile` is expected to fail.
