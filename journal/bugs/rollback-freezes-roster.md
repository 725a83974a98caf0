# After the root group had gone back, a gateway ignored the roster

**Found by** the review of 0742b95.

**How it showed.** An independent review put the meta nodes' folders back to before ten new keys. One gateway then adopted no roster: a key that was revoked afterwards went on working there, and a new one got 401.

**Cause.** Nodes compare bare versions of the roster, and those skipped ahead only after `quarry recover`.

**Fix.** The roster's version, the rules' revision and the counts of revocations and rotations now skip to [the floor](rollback-reissues-slab-ids.md) in every timeline but the first, and all nodes of the roster are sent again. The floor follows the clock, so this also holds when the right folders return after wrong ones have run.

**Tests.** `TestEveryNodeFollowsTheRosterAfterAnUnnoticedRollback`.

**Cost.** Every node gets the whole roster once after most replicas of the root group have restarted.

**Review.** The floor followed only the clock, also in a recovery, which before had needed none. If the meta nodes had restarted since the backup with clocks over 13 days ahead,
or were recovered with clocks that far behind, the recovered roster's version lay below the lost one. Gateways then kept revoked keys for as long as the clocks had been wrong by.
Each `Point` now carries its timeline's floor, and a recovery goes on above the highest that a store or gateway has seen (`TestARecoveryPassesTheLostFloorsWhateverTheClocksSay`).
That adds eight bytes to the entry that begins a timeline, and as many to a point.

**Second fix.** If whole machines went back unnoticed past the start of a timeline, and their clocks were ahead then or are behind now, the new versions were still too low. Nodes kept revoked keys, and shards kept lost rules.

- The answer to a heartbeat names the leader's version. A node that is ahead of it asks again, and takes the lower roster if the followers and enough stores confirm that it is the latest (`meta/lostroster.go`).
  A group's first timeline replaces no roster, as it may be a founding by mistake.
- A shard's leader whose rules are ahead of the root group's gives them up, with its cordons (`reclaim/rules.go`).
- Raising the leader's version to a node's was the other way. But one lying node could then use up all versions.

`TestEveryNodeFollowsTheRosterAfterAnUnnoticedRollbackWhateverTheClocksSay` shows both. It costs three fields and a command, and no call while the clocks are right but a rare one after an election.

**Review of the second fix.** Healthy clusters were run with a trap in each new path: a lower roster, rules given up, a record made again, a refuted point, and a node taken for reverted by its receipts.
None sprang, in 376 power cuts of real processes under load, each after a meta node's pause and a revocation, nor in 1,350 seeds of the simulation. No revoked key came back.
A removed meta node could use the new answer to [drop the other meta nodes from a roster](delta-drops-meta-nodes.md), which is mended.
`TestNoLowerRosterIsOfferedByANewClusterOrWithoutTheStores` now covers the leader's two conditions. A lost roster is not replaced while half of the stores are down, as too few can confirm the new one.
