# `sendfile` still found a synced append in the wrong place

**Found by** an outside test of the mount. An earlier fix of this release had brought [this bug](synced-append-misleads-sendfile.md) back.

**How it showed.** Two hosts appended, one with `O_SYNC`. There, up to 11 lines in 3,100 calls of `sendfile` were bytes that the file never had at that offset.

**Cause.** Such an append lies in the cache, behind the kernel's size, until the mount drops it. The kernel adopts no answer's size meanwhile. But an open raised the size by a notification, which the kernel always heeds.

**Fix.** The mount sends none while the file has such a writer. Four runs then had no wrong line in 10,275 calls.
By the kernel's code, an answer can still arrive in the instant between its choice of the offset and the start of the write. That was not seen, and belongs to [the open bug of the cache](sendfile-goes-by-the-kernels-cache.md).

**Cost.** Beside such a writer, `sendfile` can end early even after an open or an `fstat`.

**Tests.** `TestAnOpenUncoversNoBytesOfASyncedAppend`.
