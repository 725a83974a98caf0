# A replica that only lags behind a recovery deletes itself, and can stop its group

**Found by** a tester of [the fix for given-up histories](given-up-history-overwrites-a-recovery.md), on real processes. That fix caused it. It is open.

**How it showed.** One meta node of five was down during `quarry recover`, on the same backup as the others. After a power cut it started with three of them, and the groups
waited for the fifth. Nothing was lost.

**Cause.** `gateRecovery` drops every replica that lacks the recovery's entry. Three restarted replicas and an empty one are no quorum.

**Why it is open.** No fix was built. These rules were thought through:

| rule | what is wrong with it |
|---|---|
| Hear a replica whose log ends before the recovery's index | That does not make it a prefix. The recovering leader's own entries lie before that index, and a given-up log can have others there, with the same terms. It can also have committed other entries in place of the backup's uncommitted tail. |
| Drop only on a leader's word | The replica's vote is still not heard, so there is no leader. |
| Undo the fix | The old bug lost acknowledged files. |

**Left to try.** An exchange in which a peer confirms the laggard's last entry by its timeline, term and stamp. It needs new messages, and an answer for logs that have been compacted.

**The way out** is in the runbook: start the missing node, or revive it.

**Tests.** `TestFourOfFiveRestartThoughOneLagsBehindARecovery` is expected to fail. `TestAllFiveRestartThoughOneLagsBehindARecovery` shows that the fifth node ends the wait, with nothing lost.
