# Over HTTPS, a put on an idle connection is dated seconds early (open)

**Found by** a tester of [the fix for pipelines](half-closed-pipeline-is-backdated.md), on real processes. It is older than that fix.

**How it showed.** An abandoned put lay in a paused gateway. A second later another went to a second gateway, over an idle HTTPS connection, and its client closed its half. That gateway stalled for 60 ms, and
answered 200. When the first resumed, the older put undid it, in five tries of five.

**Cause.** Under TLS, bytes that lay unread while their client left are dated by the last look at the empty socket, up to 5 s before.

**Fix.** None yet. **Left to try:** a reader that waits on an empty socket knows that it stayed empty for as long as the process ran. So the date could be when the process was last seen running.

**Tests.** `TestAShortStallDoesNotBackdateARequestOnAnIdleConnection` is expected to fail.

**Cost.** None.
