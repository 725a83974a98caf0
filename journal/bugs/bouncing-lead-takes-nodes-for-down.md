# A lead that went to and fro made sound nodes look down

**Found by** the simulation, seed 7310367 of `TestReshaping`.

**How it showed.** On e3737be, seed 7310367 of `TestReshaping` failed: "meta-4 is taken for down, though no fault has touched it".
meta-4 led the root group and was being drained, and meta-5's disk had just been slow. The lead passed between the two 45 times in
under five seconds, and then meta-5 marked six running nodes as down, itself among them. The checker was right.

**Cause.** Three things met.

- A leader that is to leave handed over to the first voter that had caught up, slow or not.
- Since 5154bee, the fix of [slow-voter-elections-never-end](slow-voter-elections-never-end.md), a slow leader hands over at its next tick.
  It chose the one that was leaving, before it could remove it. So **that fix caused this bug**. With fsyncs of 1.2 s on all other
  meta nodes, a drain that ends on 0742b95 had not ended after ten minutes.
- The failure detector looks once a second whether its node leads, and started afresh only if it found that it did not. meta-5 led at
  each look, while the heartbeats went to meta-4 in between. This flaw is older, but no lead had been seen to change so quickly.

**Fix.** A leader that leaves prefers a voter that is not slow. A slow leader does not hand over to a voter that only awaits its removal.
The failure detector counts afresh in each term.

**Tests.** In `metadata/meta`: `TestALeaderThatLeavesPassesOverASlowSuccessor` for the first rule;
`TestASlowSuccessorDoesNotHandTheLeadBackToALeaderThatLeaves` and `TestALeaderLeavesThoughAllItsSuccessorsStaySlow` for the second;
`TestSilenceCountsOnlyWithinOneTerm` for the third. Each fails without its rule. The seed passes, also with only the first or only the third.

**Cost.** If all the replicas that stay are slow, one of them leads during the last step of a move, as it must afterwards. A node that leads
again within a second of losing the lead needs the full six checks to find a dead node, like any new leader. No format or protocol changes.

**What remains.** A slow leader goes by its own copy of the roster, so it may still hand back until it has heard of the move.

**Review.** An independent review drained the root group's leader in 60 simulated cases, with and without the fix. At six moments of the move a successor hung,
died or was cut off from the new member, or a store died, mostly after stalls of the other meta disks. No drain was slower with the fix, no sound node was taken for down, and a
dead store was found within about 6 s. A successor that hung just as it took the lead paused the group for 2.7 s, as before. Each rule's tests fail without it, and
the four pass under the race detector. Nothing was tried on real processes.

It found one older flaw, which has since been fixed ([its entry](leaving-leader-retries-a-hung-successor.md)). If every successor counts as slow, a leader that leaves tries the same one again and again, even if
that one's disk hangs, and the group takes no commands during an attempt. With one successor hung and the two others just recovered from a stall, the root group took no command for
59 to 112 s, and the drain ended after 114 s, when those two no longer counted as slow. Without the fix it had not ended after 150 s; the code of 0742b95 also always
picks the first. Trying the successors in turn might mend it.
