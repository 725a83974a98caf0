# After its virtual machine was paused, a leader stamped writes in the past

**How it showed.** One meta node of three was down, and the leader's machine was paused for ten minutes. From then on the leader stamped
writes ten minutes early, though only its own clock was wrong. A file with a `ttl` of five minutes vanished as soon as the clock was set.

**Cause.** A node carries a silent peer's clock on by its own monotonic clock, which had stood still too. So that reading agreed with its own
wall clock, and the two outvoted the live peer.

**Fix.** Envelopes carry the sender's monotonic time, and echo the receiver's. As in NTP, that bounds the distance between the two clocks from
both sides, whatever the delays. If a peer turns out to be further ahead than it can be, the node refuses to tell the time until its other
peers have answered too, for at most two seconds. It then adds what it has missed, by the median of the answers, to all its readings. So a peer
whose monotonic clock jumps moves nothing while a third node is there to deny it. See `raftgroup/suspension.go`.

**Tests.** `TestALeaderWhoseMachineWasSuspendedDoesNotExpireFilesEarly` in `metadata/meta`. In `metadata/raftgroup`: `TestSuspensionsInTurnDoNotMoveTheTime`,
`TestDelaysAreNotTakenForASuspension` and `TestOneMonotonicClockThatJumpsDoesNotMoveTheTime`.

**Cost.** About 40 bytes in each envelope. A leader that wakes from a suspension answers writes with 503 for one round trip, or for two seconds if a peer has just died.

**What remains.** A node cannot know that it stood still before it has heard from a peer. A write that it takes between waking and the first such envelope gets the
old time, if the node stays the leader because another is down (`TestAWriteThatMeetsALeaderAsItWakesGetsTheRightTime`, expected to fail). To close that, every write would need a round trip before it is stamped.
With one node down, the suspension also goes unnoticed if the other follower was itself paused for most of it, as that looks like a jump of the follower's clocks.
And a follower whose monotonic clock runs steadily too fast, by over 100 ms from one round trip to the next, is then taken for right.

**Review.** The fix caused a new loss. With one node down, a jump of both clocks of the other follower passed for a suspension of the leader, and moved the time ahead by any amount.
Envelopes now say how far the sender's monotonic clock has leapt between ticks, and a node believes only a suspension through which some peer has ticked.
`TestAFollowerWhoseClocksLeapDoesNotMoveTheTimeWhileANodeIsDown` fails without that. The same jump on a leader is [an older bug](leaping-leader-expires-files-early.md).

A second review made nodes leap and pause in turn, as leaders and followers, with up to two of five down (`TestLeapsAndPausesInTurnDoNotMoveTheTime`), and found no fault in that rule.
