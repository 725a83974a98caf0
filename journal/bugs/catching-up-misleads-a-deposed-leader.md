# A deposed leader that caught up acknowledged a dropped change, and answered a stale read

**Found by** the second reading of [the fix of a dropped change](dropped-change-is-acknowledged.md), and shown in simulated time only. Both tests fail on 87df9c45 too.

**How it showed.** Each story has a leader that stands still and cannot reach the stores, and a follower that goes back with its memory.

- The next leader filled the place of an unwitnessed change without a new timeline. The old leader then installed a snapshot, and acknowledged the change.
- The follower confirmed a read for the old leader, which took its view, caught up, and only then reached the stores. It denied a file that had been acknowledged before the read began.

**Cause.** The stores' points are compared with the log as it is when they answer, but the entry and the view were older. `Holds` cannot tell: once the log has gone, it knows only timelines and indexes.
After `quarry recover` it takes any earlier point for held.

**Fix.** A later point speaks for an entry only if the replica still knows that entry's term and stamp, or still leads its term. Otherwise the answer is "unknown" at once.
A read counts only if the node still leads its term when the panel has agreed.

**Tests.** `TestAChangeThatItsOwnTimelineHasDroppedIsNotAcknowledged` and `TestALeaderThatCatchesUpDuringAReadDeniesNoWrite`. No test has the recovery, and the Spin models were not extended.

**Cost.** One look at the group for each confirmed read. A read that is under way at a handover goes to the next leader.

**The root group had a relative.** `tellBeforeLoan` also took a later point of the same timeline for agreement. So a deposed leader lent a gateway a roster with a bucket that the group had dropped,
and kept it for its next start. `TestAnEditThatTheRootGroupHasDroppedIsNotLent` shows that in simulated time. A replica now lends its roster only if it has both the store's point and the edit.
One that lags behind the stores lends the roster that it has kept, and a replica that is further on lends the newer one.

**The first story could also stop the shard for good,** if nobody restarted. The old leader had forked, and told the follower that it had gone back, so neither counted for the next leader.
A forked replica started again only once the panel had witnessed that leader, which could commit nothing without it. Elections went round once a second.
Ignoring the forked replica's vote would not help, as no mark vouches for a machine that went back. So that replica now also starts again if a quorum of the panel has witnessed a term after its log's last,
and has the present leader's seal. The first rules its own history out, and the second shows that the leader lacks nothing that was acknowledged. The root group seals only after a leap, so the rule seldom applies there. The story of its dropped edit did not stop it.
The test is `TestAShardGoesOnBesideAReplicaThatHasAppliedADroppedChange`. No Spin model has a forked replica's new start.
