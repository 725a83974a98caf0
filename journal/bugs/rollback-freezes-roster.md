# After the root group had gone back, a gateway ignored the roster

**How it showed.** An independent review put the meta nodes' folders back to before ten new keys. One gateway then adopted no roster: a key that was revoked afterwards went on working there, and a new one got 401.

**Cause.** Nodes compare bare versions of the roster, and those skipped ahead only after `quarry recover`.

**Fix.** The roster's version, the rules' revision and the counts of revocations and rotations now skip to [the floor](rollback-reissues-slab-ids.md) in every timeline but the first, and all nodes of the roster are sent again. The floor follows the clock, so this also holds when the right folders return after wrong ones have run.

**Tests.** `TestEveryNodeFollowsTheRosterAfterAnUnnoticedRollback`.

**Cost.** Every node gets the whole roster once after most replicas of the root group have restarted.

**What remains.** If whole machines go back unnoticed past the start of a timeline, and their clocks were ahead then or are behind now, the versions may still be too low.

**Review.** The floor followed only the clock, also in a recovery, which before had needed none. If the meta nodes had restarted since the backup with clocks over 13 days ahead,
or were recovered with clocks that far behind, the recovered roster's version lay below the lost one. Gateways then kept revoked keys for as long as the clocks had been wrong by.
Each `Point` now carries its timeline's floor, and a recovery goes on above the highest that a store or gateway has seen (`TestARecoveryPassesTheLostFloorsWhateverTheClocksSay`).
That adds eight bytes to the entry that begins a timeline, and as many to a point.
