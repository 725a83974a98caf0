# A follow did not notice that its client had left

**Found by** the review of 0742b95.

**How it showed.** A follow whose request had a body, or was followed by a byte, kept its place after its client had closed the connection.

**Cause.** The watch for a hang-up only read ahead. It did not start before the body had been read, and ended at the first byte.

**Fix.** Where it cannot read on, it asks the kernel for the connection's state once a second. That covers `?repack` and `/v1/fsck` too.

**Tests.** `TestFollowEndsWhenItsClientHangsUpWhateverElseItSent`.

**Cost.** One system call a second for each such request.

**Review.** The test fails on the old code. The end of a follow dropped the writes that its client had left behind it, which is [fixed](pipelined-writes-dropped-behind-a-refusal.md).
