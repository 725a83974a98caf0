# A leader whose monotonic clock jumped ahead expired files early

**Found by** a review of the fix of [suspended-leader-expires-files-early](suspended-leader-expires-files-early.md).

**How it showed.** An independent review made both clocks of a leader jump ahead by an hour, as a fault in a machine's counter does. The group's time
followed at once and for good, although the two other clocks were right. It did so on 0742b95 too. Setting a wall clock does not cause it.

**Cause.** A node carries its peers' clocks on by its own monotonic clock, so they all jump with it. To the node, the jump looks like a pause of its process.

**Fix.** After a leap of over 150 ms, a node leaves its readings alone, and neither tells the time nor passes it on, until round trips have shown how much its
monotonic clock has gained on its peers'. It takes the median off all its readings; after a pause that is nothing. In a tie the peer is believed.
A peer that it did not know before the leap counts only if its wall clock shows just that leap. A leader holds its commands meanwhile, in order, and asks
its followers at once. Refusing them was tried first, and made a mere pause visible to callers. See `raftgroup/leap.go`.

**Tests.** `TestALeaderWhoseClocksLeapDoesNotMoveTheTime`, `TestLeapsAndPausesInTurnDoNotMoveTheTime` and `TestALeapAsTheLeaderDiesDoesNotMoveTheTime`,
in `metadata/raftgroup`.

**Cost.** After a pause of over 150 ms, a leader's writes wait for one more round trip, and a read that was under way may be repeated. After a real
leap they wait for up to two seconds if a peer has just died. No format or protocol changed.
A leader that is paused again before each answer arrives starts its check over, so its writes wait until it runs through a whole round trip.

**Short leaps.** At first only leaps of over half a second were checked, and shorter ones added up. Now every step that is longer than a late tick is. To keep that
cheap, a group goes on as soon as most of its own voters have seen no gain. Smaller steps are caught by the round trips, which now bound each peer's reading from above.
See `TestALeadersShortLeapDoesNotMoveTheTime`, `TestShortLeapsDoNotAddUpWhileANodeIsDown` and `TestAFastCounterDoesNotMoveTheTime`. The review below is of the longer limit.

**What remained, and is now closed.** [With a node down](two-clocks-part-while-a-node-is-down.md), a counter that runs steadily too fast is believed.

**Review.** Groups of three and five were simulated under a stream of commands, with pauses of 0.4 to 0.9 s again and again. No command was lost, reordered or left
without an answer, and the time was never ahead. Pauses of the whole machine cost nothing more than before (`TestHeldCommandsCommitInTheirOrderOnAStarvedMachine`).
When each node paused by itself and ran for about 0.4 s in between, the longest wait rose from 2 s to 3 s. When each ran for only 40 ms or less, it rose from 2 s to 29 s.
That cost is kept: to end a check on an older answer would leave the latest leap unchecked.
