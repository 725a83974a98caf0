# After one stall, the client waited minutes for a gateway that was cut off

**Found by** a tester of [the fix for slow tunnels](slow-uplink-append-never-ends.md), on real processes. That fix had caused it.

**How it showed.** Some time after a stall, a body of 3 MB met a cut. `quarry append` then ignored SIGTERM for minutes, where 25 s are promised.

**Cause.** The longer wait held for five minutes, and a probe that failed to connect counted as a sign of life.

**Fix.** Only the attempt right after a stall waits longer, and only while its probes are answered. A probe falls within the usual timeout.

**Tests.** `TestAStallThatIsOverLengthensNoLaterWait`. The tester's script passes.

**The second fix.** If that very attempt also lost its connection alone, beside a gateway that answers, it still waited as for a slow link: up to 16 minutes. The client cannot tell the two apart,
so the wait now triples from attempt to attempt: 15 s, 45 s, 135 s, up to what the body may need. Such attempts do not use up `RetryFor`, or a slow put that got through before would now fail.
Asking the gateway how much of the body it has would be exact, but a balancer may send that question to another gateway. Tests: `TestASecondLostConnectionIsLeftAsSoonAsTheFirst`, `TestTheWaitForASlowBodyGrowsUntilItIsEnough`.

**Cost.** A second lost connection costs 45 s, not 15. A body that takes over 45 s in hidden buffers wastes more attempts than one.
