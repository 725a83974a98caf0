# A leaving leader keeps trying a successor whose disk hangs

**How it showed.** In [a review](bouncing-lead-takes-nodes-for-down.md), a meta node was drained while one successor hung and two had just recovered from stalls. The root group took no command for 59 to 112 s.

**Cause.** If every successor counts as slow, `handOver` always picks the first.

**Fix.** None yet. Taking the successors in turn has not been tried.

**Tests.** `TestALeaderThatLeavesGivesUpOnAHungSuccessor`, expected to fail.
