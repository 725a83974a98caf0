# A write read its caller's buffer after it had returned

**How it showed.** The race detector reported it when a gateway refused a long append before its body was sent.

**Cause.** Go's transport may go on reading a body after the answer.

**Fix.** A request lends its body to the transport, and takes it back before it returns.

**Tests.** `TestAWriteLeavesItsBufferAloneOnceItHasReturned`.

**Cost.** None.
