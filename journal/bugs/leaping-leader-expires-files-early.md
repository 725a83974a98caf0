# A leader whose monotonic clock jumped ahead expired files early (partly open)

**How it showed.** An independent review made both clocks of a leader jump ahead by an hour, as a fault in a machine's counter does. The group's time
followed at once and for good, although the two other clocks were right. It did so on 0742b95 too. Setting a wall clock does not cause it.

**Cause.** A node carries its peers' clocks on by its own monotonic clock, so they all jump with it. To the node, the jump looks like a pause of its process.

**Fix.** After a leap of over half a second, a node leaves its readings alone, and neither tells the time nor passes it on, until round trips have shown how much its
monotonic clock has gained on its peers'. It takes the median off all its readings; after a pause that is nothing. In a tie the peer is believed.
A peer that it did not know before the leap counts only if its wall clock shows just that leap. A leader holds its commands meanwhile, in order, and asks
its followers at once. Refusing them was tried first, and made a mere pause visible to callers. See `raftgroup/leap.go`.

**Tests.** `TestALeaderWhoseClocksLeapDoesNotMoveTheTime`, `TestLeapsAndPausesInTurnDoNotMoveTheTime` and `TestALeapAsTheLeaderDiesDoesNotMoveTheTime`,
in `metadata/raftgroup`.

**Cost.** After a pause of over half a second, a leader's writes wait for one more round trip, and a read that was under way may be repeated. After a real
leap they wait for up to two seconds if a peer has just died. No format or protocol changed.
A leader that is paused again before each answer arrives starts its check over, so its writes wait until it runs through a whole round trip.

**What remains.** A leap of under half a second is not checked, and moves the time by as much (`TestALeadersShortLeapDoesNotMoveTheTime`, expected to fail).
Such leaps add up while a node is down, and so does the gain of a clock that runs steadily too fast. They look like the late ticks of a busy machine, which would then hold its writes all the time.
With one node down, a leader that is paused while its follower's machine is suspended takes the pause for a leap, and is behind until that follower's clock is set.
A node that both leaps and is paused, while every peer that it knew restarts or stays down, has no witness.

**Review.** Groups of three and five were simulated under a stream of commands, with pauses of 0.4 to 0.9 s again and again. No command was lost, reordered or left
without an answer, and the time was never ahead. Pauses of the whole machine cost nothing more than before (`TestHeldCommandsCommitInTheirOrderOnAStarvedMachine`).
When each node paused by itself and ran for about 0.4 s in between, the longest wait rose from 2 s to 3 s. When each ran for only 40 ms or less, it rose from 2 s to 29 s.
That cost is kept: to end a check on an older answer would leave the latest leap unchecked.
