# A wait for a lost store was called an old copy, and so never ended

**Found by** new seeds of the simulation: 990141 of `TestReshaping` and 990115 of `TestUpgrading`, two of 234.

**How it showed.** Ten minutes after the faults, shards still had no leader. The status called the meta nodes' folders an old copy, and advised replacing them by newer ones, which did not exist.

**Cause.** In both seeds a leader went back to an old disk with an entry in flight, a second replica lagged, the third was whole, and a store of the panel was lost for good.
The whole replica rightly waited for that store: had its own machine gone back with another store, only the lost one would know of the entry (`TestAMachineWithoutItsDiskOutvotesNoWrite`).
The status has advice for that wait, and the simulated operator follows it. But the two short logs also voted for each other, and the stores objected to them.
The status showed each group's gravest objection, which was theirs. It did so too if the store was merely down, when starting it was all that was needed.

**Fix.** A replica's report says where its log ends, and the longest log's objection stands for the group. A candidate also logs each kind of objection once until there is a leader.
It used to log one in every campaign, between the second vote and the third, which had misled the first reading of this bug.

**Considered.** Letting the wait for a store outrank every other objection needs no new field. But a replica keeps its last objection when it no longer gets the votes, so a stale wait could hide a real old copy.
That rule therefore applies only until `quarry upgrade finish`, while no report may have the new fields.

**Cost.** Two fields in a report. The wait itself stays, until the store returns or the operator runs `quarry recover --accept-loss`, which lost nothing in either seed.

**Tests.** `TestALaggingReplicaDoesNotMakeAWaitForAStoreAnOldCopy`, and seed 990115 in `TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood`.
The fix changes no timing, so both seeds had their old histories up to the operator's first look, and passed.
