# After one stall, the client waited minutes for a gateway that was cut off

**Found by** a tester of [the fix for slow tunnels](slow-uplink-append-never-ends.md), on real processes. That fix had caused it.

**How it showed.** Some time after a stall, a body of 3 MB met a cut. `quarry append` then ignored SIGTERM for minutes, where 25 s are promised.

**Cause.** The longer wait held for five minutes, and a probe that failed to connect counted as a sign of life.

**Fix.** Only the attempt right after a stall waits longer, and only while its probes are answered. A probe falls within the usual timeout.

**Tests.** `TestAStallThatIsOverLengthensNoLaterWait`. The tester's script passes.

**Cost.** If that very attempt also loses its connection alone, beside a gateway that answers, it still waits as for a slow link.

**What remains.** That wait can last 16 minutes, where 15 s were promised. `TestASecondLostConnectionIsLeftAsSoonAsTheFirst` is marked.
