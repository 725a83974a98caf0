# A leaving leader kept trying a successor whose disk hung

**Found by** a review of the fix of [bouncing-lead-takes-nodes-for-down](bouncing-lead-takes-nodes-for-down.md).

**How it showed.** In [a review](bouncing-lead-takes-nodes-for-down.md), a meta node was drained while one successor hung and two had just recovered from stalls. The root group took no command for 59 to 112 s.

**Cause.** If every successor counted as slow, `handOver` always picked the first.

**Fix.** A leader counts its attempts to hand each follower the lead, and picks the one with the fewest.

**Tests.** `TestALeaderThatLeavesGivesUpOnAHungSuccessor`.

**Cost.** None.
