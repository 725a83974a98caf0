# A pipelined deletion with a body was still dated by later bytes

**Found by** a tester of [the fix for pipelined puts](pipelined-put-is-still-dated-by-later-bytes.md), on real processes. It is older than that fix.

**How it showed.** A `DELETE` or a rename with an empty body in chunks lay in a paused gateway. A put was acknowledged through another. The first client then sent a further request and left, and the put was undone.

**Cause.** The gateway looked for bytes behind a request when its body had been read. These handlers do not read it.

**Fix.** It also looks before the handler runs, if the whole body is in the connection's buffer. That covers a short body with a length too.
A body that is too long for that buffer, on a request that takes none, is still not looked behind.

**Tests.** `TestARequestWhoseBodyIsNotReadIsNotDatedByTheNext`.

**Cost.** None beyond that of the earlier fix. The look is taken only after a pause, and if the client has left.

**What remains.** The body of over 4 KiB is listed under `cut-upload-undoes-later-write`, and `TestARequestWhoseLongBodyIsNotReadIsNotDatedByTheNext` is marked.
