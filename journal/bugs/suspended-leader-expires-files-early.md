# After its virtual machine was paused, a leader stamped writes in the past

**Found by** the review of 0742b95.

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

A node cannot know that it stood still before it has heard from a peer, and a write that met it as it woke still got the old time. So a shard's leader now holds every
change until a quorum has answered a heartbeat that left after the change came, as for a read, and until any doubt is settled. Commands that are no step of a user's
change are stamped at once. `TestAWriteThatMeetsALeaderAsItWakesGetsTheRightTime` fails without that. Asking only when a gateway's clock disagrees would be cheaper, but
a gateway is often suspended with the meta node.

**Cost.** About 40 bytes in each envelope. **Each commit of a user's change waits for one more round trip between the meta nodes,** without an fsync. Like a read it asks only
the quickest quorum at first, so a round of such commits needs about half as many envelopes more. Commits that arrive together share it. A leader that wakes holds writes for up to two seconds if a peer has just died.

**What remained, and is now closed.** [With a node down](two-clocks-part-while-a-node-is-down.md), the suspension goes unnoticed if the only follower was paused for most of it.

**Review.** The fix caused a new loss. With one node down, a jump of both clocks of the other follower passed for a suspension of the leader, and moved the time ahead by any amount.
Envelopes now say how far the sender's monotonic clock has leapt between ticks, and a node believes only a suspension through which some peer has ticked.
`TestAFollowerWhoseClocksLeapDoesNotMoveTheTimeWhileANodeIsDown` fails without that. The same jump on a leader is [an older bug](leaping-leader-expires-files-early.md).

A second review made nodes leap and pause in turn, as leaders and followers, with up to two of five down (`TestLeapsAndPausesInTurnDoNotMoveTheTime`), and found no fault in that rule.

A second review held commands through handovers, pauses, and moves to one replica and back. Each got an answer, and a true one (`TestHeldCommandsSurviveHandoversAndMoves`).
