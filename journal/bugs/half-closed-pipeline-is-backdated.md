# Over HTTPS, an acknowledged write was dated seconds early, and undone

**Found by** a tester of [the fix for cut TLS records](request-behind-a-cut-record-is-backdated.md), which had made it likelier, on real processes.

**How it showed.** A client pipelined puts on a connection that had been idle, closed its half, and got 200. An older put, which lay in another gateway that was paused, then undid the last one.

**Cause.** Under TLS, bytes that lay unread while their client left were dated by when the socket was last empty, up to 5 s before.

**Fix.** They are no older than the last bytes that were read before the client left. A lone request that lies unread has no such bytes: [that was fixed later](half-closed-put-on-an-idle-connection-is-backdated.md).

**Tests.** `TestARequestIsNoOlderThanTheBytesBeforeIt`.

**Cost.** None.
