# S3 answered 304 for a log that had grown

**Found by** a tester of the clients, on real processes.

**How it showed.** An append, a read and another append fell into one second. From then on, a read with the first one's `Last-Modified` in `If-Modified-Since` got 304.

**Cause.** HTTP's dates count whole seconds, and an equal one was taken for the same content.

**Fix.** A read gets 304 only for a later second. A copy whose condition is equally uncertain is still refused, which changes nothing.

**Tests.** `TestAChangeWithinTheSecondOfLastModifiedIsNotHidden`. The tester's script passes.

**Cost.** A cache that sends back `Last-Modified` and no ETag gets the whole object each time, as in the HTTP API, and unlike at AWS.
`If-Unmodified-Since` still means "since that second". If it failed for an equal date, nobody could ever meet it with the date that he was given.
