# A pipeline that began after an answer was passed

**Found by** a review, by reading.

**How it showed.** On a kept connection, a put arrived while the one before it was committing. A delete of its name then came on a new connection, and went first.

**Cause.** The gateway looked for bytes behind a request only on a connection's first, or in a known pipeline. So the put entered the line behind the delete, which stopped waiting for it after 250 ms.

**Fix.** It looks behind every write that is no append or `PATCH`.

**Cost.** Two system calls for each such write on a kept connection.

**Tests.** `TestADeleteWaitsForAPipelineThatBeginsAfterAnAnswer`.
