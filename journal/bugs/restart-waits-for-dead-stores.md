# After a restart, the meta nodes waited for stores that had died long ago

**Found by** the simulation, seed 5295 of `TestReshaping`. It was then taken for a limit, and the review of 0742b95 listed it as a bug.

**How it showed.** An independent review let three of six stores die, ten minutes apart. All was repaired, but after a restart on their own folders the meta nodes never started.
In a second case, two of four stores did not come back from the power cut that had restarted the meta nodes.

**Cause.** Restarted replicas needed answers from a majority of all stores in the roster.

**Fix,** for the first case. The roster lists excused witnesses (`meta/excused.go`), and the others are enough.

- The root group's leader excuses a store that has been down for five minutes. Three stores always count.
- It does so only while at least half of those that count keep up with its log. Half overlap every majority, so a backup from before the change, which still counts the dead stores, meets an objection.
- A store counts again once it has the root group's latest change and a point of every shard.
- An excused store is still asked and told, and its objection still stops the metadata.

**Tests.** `TestMetaNodesRestartWithoutStoresThatHoldNothingNeeded`, `TestHalfOfTheStoresThatDiedAtOnceLongAgoHoldUpNoRestart` and `TestExcusedWitnessesLetNoOldMetadataStart`.

**Cost.** A field in the roster, and a command. The guarantee against old machines now speaks of a majority of the stores that counted when the backup was taken.
So a change that only excused stores have heard of is not protected by them if they are down again at the restart. That takes whole machines going back, most of the
counted stores down from before the excused ones returned, and no gateway that remembers. Old folders alone are stopped by the marks, whatever the stores do.

**What remains.** The second case, and likewise a restart after more than half of the stores have died at once. No rule can mend it without letting old metadata start. Compare two histories of four stores:

1. The power fails, and stores 1 and 2 never return.
2. The meta nodes' machines are copied. Stores 3 and 4 go down, and a file is made permanent, which stores 1 and 2 hear of. The power fails, the machines are put back to the copy, and only stores 3 and 4 return.

Every disk and identity that is up holds the same in both, and the gateways have restarted. A cluster that starts in the first starts in the second, and deletes that file.
The marks do not help, as they went back with the machines. So the cluster waits, and the status says that no majority of the stores answers. On current folders `quarry recover` loses nothing.
Now that [stores are told before each answer](recent-meta-backup-loses-writes.md), two more rules were weighed. Half of the stores would be enough at a start if no change were ever made without a majority,
but then the cluster that has started on two stores of four could not delete a file, nor one with three of six write. And half would be enough together with all gateways, if those kept their last answers on disk.
But a gateway often shares a machine with a meta node, and would go back with it, so that lets old metadata start which is stopped today.
`TestMetaNodesRestartThoughHalfOfTheStoresDoNotComeBack` shows it, and is expected to fail.

**Review.** The reproduction's first case passes, and its second fails. In 24 random histories, four to seven stores came and went, whole machines went back, and exactly those stores were up that had missed a later write.
Old metadata started four times, each time on a majority of all stores, as it did before. None of the 24 met the cost above. It follows from the rule all the same: with three of six excused, two stores that missed everything since the backup can start it.

**Second fix,** for that cost. Three stores of six were excused, a backup was taken, and two of the others went down. The excused ones returned and took a write with the third. The backup then started on the two, and denied the write.
A start without a majority of all stores now needs every store that counts, so any one of those that hears of a change protects it. Three always count, or two of four.
`TestTwoStoresOfSixThatMissedEverythingStartNoOldMachines` shows it. It costs availability only where no majority is up: the cluster now waits if one more store dies with the restart, or if only two of five or more are left.

The same history with all three stores down stays open, as no rule tells it from the first case above. The folders and the three stores are then the same in both. So either the restart beside long-dead stores must wait, or the three that have
returned must refuse writes while those that count are down, and the guarantees promise writes with any three. `TestOldMachinesDoNotStartOnAllTheStoresThatCountedInTheirTime` shows it, and is expected to fail.

A tie-breaker, by which half suffices if it has one chosen store, fails on paper too: the two histories only need their stores renamed, since changes go on with the other half.

**Review of the second fix.** Its test fails without it. By reading, no cluster with a majority of its stores up waits where it did not before, and adding a store beside excused ones leaves a set that can start.

**Closed** as [a stated limit](../../docs/guarantees.md#the-panel), by the argument above. [Panels](../panels.md) took the place of excusing: a dead member is replaced within half a minute, if a majority of the panel is left.
