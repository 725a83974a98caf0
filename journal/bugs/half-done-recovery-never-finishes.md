# A recovery with one meta node away leaves shards that never start

**Found by** a tester, on real processes. It was open until [a bare majority could elect](../vouching.md#two-known-issues-end-with-it), and what follows dates from before that.

**How it showed.** Five meta nodes had three replicas of each group, and groups had moved since the backup. Four nodes were restored, and `quarry recover` started the groups that
did not need the fifth. That node then started on its newest folder. The other shards stayed at "electing a leader", through a second recovery and a restart of all. Nothing acknowledged after the recovery was lost.

**Cause,** by reading. Those shards have had no recovery, so the fifth node keeps its longer log, and refuses its vote to the other two, who need all three. It cannot win either: its members are
those from after the move, and the recovered roster gives the added ones no vote. As nobody gets the votes, nobody objects, and without an objection the command does nothing.

**Why it is open.** Two fixes were built and run on the simulated cluster, and neither was kept. In both, a candidate objects if the root group has had more recoveries than its shard, and the roster's members
are no quorum of its own. Both made the marked test pass.

| on the operator's word | what it showed |
|---|---|
| That replica drops itself | It is the only copy of the shard's newest log, and it cannot know what the others still have. With two other nodes emptied, two of eight shards were left with no copy, and never started. |
| Nodes that the roster leaves out may vote for 30 seconds, so that the newest log wins | The shards kept their newest files, also with those two nodes emptied. But the objection misleads. With seven nodes, a finished recovery, and its four replicas down, the node that had been away made the status call the folders an old copy, which invites another recovery. Without the change, the status reports the missing nodes. |

In that last run the second recovery elected nobody, and nothing was lost. By reading, nothing ensures that: the candidate's members and the roster's need not share a quorum. If its former peers vote,
the given-up log gets the next recovery, the stores follow it, and the true replicas delete themselves. That would lose acknowledged files, which is worse than a wait with a way out.
A safe form would need a quorum of both sets of members in one election. That changes the rule for elections, and was not built.

**The way out** is in the runbook: start that node on an empty folder, and recover again.

**Tests.** `TestARecoveryIsFinishedWithTheNodeThatWasAway` is expected to fail. `TestARecoveryIsFinishedOnceTheNodeThatWasAwayIsEmpty` follows the runbook.
