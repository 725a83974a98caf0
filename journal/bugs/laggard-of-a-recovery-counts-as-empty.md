# A replica that only lagged behind a recovery deleted itself, and could stop its group

**Found by** a tester of [the fix for given-up histories](given-up-history-overwrites-a-recovery.md), on real processes. That fix caused it.

**How it showed.** One meta node of five was down during `quarry recover`, on the same backup as the others. After a power cut it started with three of them, and the groups
waited for the fifth. Nothing was lost.

**Cause.** `gateRecovery` drops every replica that lacks the recovery's entry, and its successor counted as a new disk. Three restarted replicas and an empty one are no quorum.

**Fix.** The replica is dropped as before, so nothing of its log is ever used. But its successor says that it is unconfirmed, in messages that name that very recovery (`stateTowards`).

A new disk counts for less because it may have replaced one that made promises. This drop breaks none to the recovered group. Each of its candidates holds all that lies before the recovery's entry.
The replica has acknowledged nothing from there on, and its marks keep its term and vote. If it took part in the recovery and then got an older folder, it is the one old disk that a quorum
of unconfirmed replicas tolerates. The stores are asked before any such election. A replica that was itself new stays so. The rule changes no quorum of fewer than five voters.

These rules were rejected:

| rule | what is wrong with it |
|---|---|
| Hear a replica whose log ends before the recovery's index | That does not make it a prefix. A given-up log can have other entries there, with the same terms. |
| Have a peer confirm the laggard's last entry | It needs new messages, and fails for a compacted log, or a laggard with an uncommitted tail. |
| Drop only on a leader's word | The replica's vote is still not heard, so there is no leader. |

**Tests.** `TestFourOfFiveRestartThoughOneLagsBehindARecovery`, `TestFoldersFromBeforeARecoveryCountAsOldDisks` and `TestADroppedReplicaCountsOnlyInTheRecoveryThatItMissed`.

**Cost.** No message or format changes. The successor's standing is only in memory, so a second restart between the drop and the snapshot makes it a new disk, and the group needs its fifth node.
A folder from before a recovery now uses up the allowance of one old disk, as it did before given-up histories were kept apart. With two such folders the marks and the stores must stop the group.

**What remains.** That second restart breaks the promise that four of five are enough. `TestFourOfFiveRestartTwiceThoughOneLagsBehindARecovery` was marked until [a bare majority could elect](../vouching.md#two-known-issues-end-with-it).
