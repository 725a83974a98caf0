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
and has the present leader's seal. The first rules its own history out, and the second shows that the leader lacks nothing that was acknowledged.
The test is `TestAShardGoesOnBesideAReplicaThatHasAppliedADroppedChange`. No Spin model has a forked replica's new start.

## The second reading

A second model read both changes, and tried its doubts in simulated time.

**The new start is sound.** A witnessed point is an applied entry. If its term lies after the forked log's last, a majority has had every acknowledged write of that log.
That stays true, so an old report cannot mislead. A candidate that never leads does leave seals, but the replica acts only on the word of a leader of that very term.
The quorum that granted that leader's seal shares a store with the report's, and the leader had to hold that store's point. The quorum of a joint panel only asks for more.
A leader in a recovery skips that check, but the replica would be dropped for the recovery anyway. That case has no test.
`TestAForkedReplicaDiscardsNoAcknowledgedWrite` cuts all meta nodes' power around the new start, and wipes each in turn.

**The root group had three more faults.** The first test dropped one edit and made three, so the new history overtook the old. They show where more is dropped than made.

| fault | fix |
|---|---|
| After its new start, the node still had the dropped roster, as the new one's version was no higher. It lent and kept that | When the root group's state is replaced, the node gives up edits that it has not kept. Until then it lends none of them |
| A poll for a loan outlived the new start. The replica now held the stores' point, and so moved them on to its old, dropped entry. Three stores then served nothing, and the group stopped | A poll tells only points that the replica still has. A store takes no point of an earlier term but in a recovery, which covers a former leader's late calls too |
| The group stopped as the shard had, since it seals only after a leap. No node's restart helped, and the status said that two were catching up | A leader that gives up beside a forked follower seals its elections for 5 s |

The tests are `TestAReplicaThatStartsAgainLendsNoDroppedEdit` and `TestTheRootGroupGoesOnBesideAReplicaThatHasAppliedADroppedEdit`. These fixes have had no second reading.
No case was found in which a sound replica fails for good to keep or lend its roster: one that lags takes the leader's, and each second tries again.
