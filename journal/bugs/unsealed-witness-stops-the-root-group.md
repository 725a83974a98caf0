# A store that had missed an election stopped the root group

- **Found by** `TestTheRootGroupGoesOnBesideAReplicaThatHasAppliedADroppedEdit`, when a deleted task changed its timing. It had failed for two of eight other seeds.
- **It showed:** After a paused leader came back beside a machine that had gone back, no replica could lead until a recovery.
- **Cause:** The root group elects without seals, and its new leader told only three stores a second. A member of the panel that still had the old term took the deposed leader's dropped entries, which look like a loss.
- **Fix:** A new leader tells the whole panel at once. A member that it cannot reach until the old leader is back can still stop the group, which is the safe answer to evidence that cannot be told from a loss.
- **Test:** That test now has six timings, and it and its three relatives passed with 64 seeds.
