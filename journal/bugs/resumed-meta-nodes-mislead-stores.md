# After meta nodes had resumed from memory, the newest folders were taken for old ones

**Found by** [a review of the fixes up to 51acaee](../suspicions.md), in random histories.

**How it showed.** An independent review reverted the meta nodes to snapshots of their memory. They stopped, as they should, and acknowledged nothing. But once the newest
folders were put back, the status called those an old copy too, and no group started. It took five stores, and a revert within a second or two of the last change.

**Cause.** Resumed nodes keep their timeline, and do not ask the stores before they commit. They tell the stores of their new entries. Those that know of the lost change object,
but the others take the new points, as those follow from their own. So some stores have a point that only the wrong log contains, and one objection stops the right one.

**Why it is open.** To the newest folders, such a store looks like one that witnessed an acknowledged change while the other stores were out of reach. Outvoting it would lose that change.

One fix was tried: a change first asks the stores, as a read does, and tells them only if none doubts. That costs each change another round trip, and the test still failed. The leader's
round of each second tells the stores too, and it would have to ask first as well. Even then a store could be misled whenever those that know better are silent. It was taken out again.

**What an operator can do.** Put the newest folders back, and run `quarry recover --accept-loss`. On those it loses no acknowledged write.

**Tests.** `TestTheNewestFoldersStartAfterMetaNodesHaveResumedFromMemory`, which is expected to fail, and `TestARecoveryLosesNothingAfterResumedMetaNodesHaveMisledStores`.

**With [panels](../panels.md)** it is unchanged. A change on a minority was never acknowledged, so outvoting it is safe unless the majority has gone back. But that is just when the minority's objection is the last warning, and the two cases look alike.

**Considered again, and not built.** A leader could tell a store only tails and witnessed points, and ask a quorum before it tells any other point. A wrong tail on a minority stops nothing.
That would pass the test, but adds a round to each new slab and each change of the root group, and an entry that was in flight at the snapshot would still mislead.

## Built, and half of it kept

Both halves were built and played in 48 stories each: five or fourteen stores, twelve moments, and with or without two stores that miss the last change.

| | the newest folders stay stopped | calls to the panel, for 16 writers | an append |
|---|--:|--:|--:|
| before | 22 | 4,314 | 8.5 ms |
| **the round of each second tells only what is witnessed** | 10 | 4,244 | 8.7 ms |
| and a change asks a quorum before it tells any other point | 2 | 5,169 | 8.8 ms |

[The first half](stores-object-for-unwitnessed-entries.md) is kept. In both stories that the second left, the root group had lost nothing, and committed with a majority of its panel before any shard had met an objection.
No question about its own log can prevent that. So the second half costs every busy shard a fifth more calls and still does not close the bug, and it was left out.
The marked test now tries every pair of stores, as its first pair no longer shows it.
