# A shard's old machines started once the root group had noticed that the stores which knew better were down

**Found by** a tester of [the fifth fix for recent backups](recent-meta-backup-loses-writes.md), on real processes.

**How it showed.** With 15 stores and 6 meta nodes, a write was acknowledged. Its shard's machines, its gateway and the five stores that were told lost power, while the root group ran on.
Ten seconds later the machines came back from a snapshot, started, and served the old content. In a control that did wait, the status said that no majority answered, though one did.

**Cause.** A start needs five of the nine stores that are told first, and those were the first nine that serve. So a store that was marked as down gave its place to one that knew nothing.
Excusing a dead store had the same fault, in small clusters too: it asked only whether the others knew the root group's log. Four stores of seven that died in turn while a shard was down let its old machines start on the other three.

**Fix.** A store counts for as long as it may be the last to know (`meta/excused.go`, `meta/polls.go`).

- It keeps its place among the nine while it is down. Changes and reads turn to the rest of those, and to other stores only where they are too few. A start still needs five of the first nine that serve too, as some may have stood in.
- It is excused only once each shard has told a majority of the nine that remain, after its death. The root group's leader sees that in the answers which it gets anyway, since a shard that runs commits each minute.
- A store that joins, or counts again, can push another out of the nine. The roster keeps that one among those told first until each shard has told the new nine, and a start may miss at most four of them all.
- With over ten stores, the status names both reasons for which the stores may be too few.

**Tests.** `TestStoresThatWereToldKeepTheirPlacesWhileTheRootGroupRuns`, `TestStoresThatDieInTurnAreNotExcusedWhileAShardIsDown`, `TestAStoreThatLosesItsPlaceCountsUntilAllShardsHaveRun`,
and for the cost `TestALargeClusterRestartsWithoutFiveOfTheNineThatDiedLongAgo` and `TestAStoreThatLostItsPlaceCeasesToCount`.

**Cost.** A field in the roster, and with nine stores or more two commits in the root group whenever the nine change. No request has more messages, and a group that runs never waits for this.

- With over ten stores, a group that restarts while five of the nine are down waits for one of them, until they are excused after five minutes. Before, that was five seconds. Up to four cost nothing, so neither does one rack of three, unless it has most stores.
- While any shard is down, no store is excused that died after it. So it waits for such stores however long it takes, or for `quarry recover`. They also go on counting for the other groups, as the roster has one list for all.
- While some of the nine are down, the rest bear their calls.
