# A recovery with one meta node away leaves shards that never start

**Found by** a tester, on real processes. It is open.

**How it showed.** Five meta nodes had three replicas of each group, and groups had moved since the backup. Four nodes were restored, and `quarry recover` started the groups that
did not need the fifth. That node then started on its newest folder. The other shards stayed at "electing a leader", through a second recovery and a restart of all. Nothing acknowledged after the recovery was lost.

**Cause,** by reading. Those shards have had no recovery, so the fifth node keeps its longer log, and refuses its vote to the other two, who need all three. It cannot win either: its members are
those from after the move, and the recovered roster gives the added ones no vote. As nobody gets the votes, nobody objects, and without an objection the command does nothing.

**Why it is open.** No fix was built. It takes a new reason for a replica to delete itself, here the only one with its shard's newest log, and no time was left to test such a rule.

**Left to try.** Have a candidate whose members the recovered roster contradicts object, so that the status names its node and the operator's word drops the replica.

**The way out** is in the runbook: start that node on an empty folder, and recover again.

**Tests.** `TestARecoveryIsFinishedWithTheNodeThatWasAway` is expected to fail. `TestARecoveryIsFinishedOnceTheNodeThatWasAwayIsEmpty` follows the runbook.
