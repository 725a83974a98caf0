# A write read its caller's buffer after it had returned

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** The race detector reported it when a gateway refused a long append before its body was sent.

**Cause.** Go's transport may go on reading a body after the answer.

**Fix.** A request lends its body to the transport, and takes it back before it returns.

**Tests.** `TestAWriteLeavesItsBufferAloneOnceItHasReturned`.

**Cost.** None.

**Review.** Its test fails without the fix. A refused put of over 16 MiB still went on reading a `bytes.Buffer` or a stream. A buffer is now lent like a slice, and no read of
a stream begins after the put has returned (`TestALongPutBeginsNoReadOnceItHasReturned`). One that is under way cannot be called back.
