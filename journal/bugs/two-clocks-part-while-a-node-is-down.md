# Two monotonic clocks part while the third node is down (open)

**How it showed.** It is what remains of [leaps](leaping-leader-expires-files-early.md) and [suspensions](suspended-leader-expires-files-early.md). With one meta node of three down, the
leader's counter gained 25 ms again and again, and the group's time gained as much. Or the leader's machine was suspended while its only follower was paused, and the time stayed behind.

**Cause.** The missing clock is carried on by a monotonic clock, and here the two that are left disagree. Each case has a twin with the very same messages and ticks, in which the other
node is the faulty one: a follower whose counter runs slow, and a follower whose clocks leap while both processes stall for a moment.

**Fix.** No single time serves both twins. Round trips before each stamp, and bounds on each reading, were built, and mend these faults only while a third clock answers. The earlier time dates new
files back in one twin, and the later one expires old files early in the other. Dating by the later and expiring by the earlier is never early, but late by any amount, where the promise is 100 ms.
To refuse writes would stop a shard for one wrong clock and one node down, which it is promised to survive, and would do so whenever a time daemon slews a clock during an outage.

**Tests.** `TestAFastCounterDoesNotMoveTheTimeWhileANodeIsDown` and `TestASuspensionIsNoticedThoughTheOnlyFollowerWasPaused`, expected to fail.

**Cost.** None.

**Review.** That shows that the time cannot stay within 100 ms, but not that files must expire early. Expiring by the slower clock is not enough, as files that it dates expire early once the third
clock is back. Two fixes remain, and neither has been built. Each entry could carry both times, the later for dating and the earlier for expiring. Or a leader could answer 503 while its only peer's
wall clock differs from its own and their monotonic clocks have parted since the third was heard. The second is the smaller, but stops a shard for a follower's leap, which it survives today.
