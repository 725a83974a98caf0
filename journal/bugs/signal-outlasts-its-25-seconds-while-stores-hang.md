# After a signal, `quarry append` took longer than its 25 seconds

**Found by** a tester of [the fix for slow tunnels](slow-uplink-append-never-ends.md), on real processes. That fix had caused it.

**How it showed.** The stores were paused, and the command held megabytes. It exited 29 s after SIGTERM, and after 45 s on a slow link. A SIGKILL at 25 s left those lines unnamed.

**Cause.** The attempt after a stall waits longer, and the signal's limit was looked at only between attempts.

**Fix.** Once `--retry-for` has run out since the signal, an attempt that shows no progress gets no more time (`Shipper.Hurried`). [A first fix](signal-cancels-a-repeat-that-is-getting-through.md) went by the clock alone.

**Tests.** `TestASignalEndsAnAttemptThatWaitsForASlowLink`. The tester's script passes.

**Cost.** Behind a tunnel that hides its progress, a repeat that is still under way then is named as perhaps not stored.
