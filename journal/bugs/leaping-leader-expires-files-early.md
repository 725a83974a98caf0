# A leader whose monotonic clock jumps ahead expires files early (open)

**How it showed.** An independent review made both clocks of a leader jump ahead by an hour, as a fault in a machine's counter does. The group's time
followed at once and for good, although the two other clocks were right. It does so on 0742b95 too. Setting a wall clock does not cause it.

**Cause.** A node carries its peers' clocks on by its own monotonic clock, so they all jump with it. To the node, the jump looks like a pause of its process.

**Fix.** None yet, and one is left to try. A node already notices that its clock has leapt between two ticks (`raftgroup/suspension.go`). It could then
refuse to tell the time until a round trip shows whether its peers' clocks have moved as far, and otherwise take the leap off its readings. That costs
a round trip after each long pause. With one node down it needs a rule for a tie, because a paused leader beside a suspended follower looks the same.

**Tests.** `TestALeaderWhoseClocksLeapDoesNotMoveTheTime` in `metadata/raftgroup`, expected to fail.
