# sendfile goes by the kernel's cache (open)

**Found by** an outside test of the mount.

**How it showed.** `sendfile` on an open descriptor ended before another host's append. And a descriptor that was opened after a file had been replaced got the old version, which an earlier reader had put into the cache.

**Cause.** The kernel's `fuse_splice_read` calls `filemap_splice_read` even with direct I/O. That stops at the kernel's size, and takes any page that is cached, without a request. All descriptors of a file share its pages.

**Fix, in part.** Once an opening has found a newer version, no reader may put an older one into the cache. That reader gets `ESTALE`.
The kernel discards a size whose request has crossed a write, so beside a local appender even a new descriptor ended early. A notification that stores the last byte raises the size regardless, and an open now sends one.
So does a look at each open file once a second, without which a loop of `sendfile` never saw another host's appends.

**Cost.** One request a second for each file that is open for reading, up to 100 in all.

**Still open.** Where the kernel sends no request, the mount can neither answer rightly nor fail the call. Refusing all reads for the cache would not reach the stop at the size, and would break `mmap` and most web servers. A patch of 2026 makes the kernel use `copy_splice_read`, which asks each time. [Other ways](../mount.md#without-the-kernels-caches) were weighed, and so were these:

| way | why not |
|---|---|
| Keep the kernel's size beyond the end, so that it always asks | Only a short read that lowers the size ends the call. Otherwise the reader gets zeros. `SEEK_END` uses that size too |
| Pass reads through to a backing file | That file has a size and a cache of its own |
| Set `O_DIRECT` on the reader's descriptor, for which the kernel does ask | The descriptor exists only after the open is answered, and belongs to another process |
| Drop the pages whenever the look finds a rewrite | A slow reader whose pages are all cached would get parts of two versions |

[Zeros at a growing file's end](mount-sendfile-gives-zeros-at-the-end.md) have an entry of their own.

**Tests.** `TestSendfileCatchesUpWithAnotherHostsAppends`, `TestSendfileOfANewOpeningHasAnotherHostsAppendWhileThisOneWrites`, `TestSendfileOfANewOpeningGetsNoOlderReadersVersion`. `TestSendfileFindsWhatAnotherHostAppendsToAnOpenFile` is expected to fail.
