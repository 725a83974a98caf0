# A new store without its disk is taken for a trusted one

**Found by** a tester of [the fix for rolling restarts](rolling-restart-on-empty-folders-loses-old-files.md), on real processes.

**How it showed.** All three stores ran on wrong folders, and a fourth was added without its disk too. A compaction moved old files onto it, and they were lost when all four folders were dropped.

**Cause.** A store that has never run is not marked, as any first folder is empty.

**Fix.** A store that is added joins as emptied. If the roster then shows three or more marked folders, it marks its own too, and otherwise it is trusted at once.
The mark ends like any other. It also ends when a store is drained that was trusted as the new one started, because that drain may have nowhere else to go.

**Tests.** `TestOldFilesOutliveANewStoreOnAWrongFolder`, `TestANewStoreAnchorsNothingWhileThreeOthersAreEmptied`, `TestNewStoresAreTrustedAtOnceBesideTwoEmptiedOnes`
and `TestTheLastTrustedStoreCanBeReplaced`. On real processes, ten files of ten were lost before, and none after.

**Cost.** One more change of the roster for each new store. One that joins three emptied ones anchors no repack until its mark ends. If all are emptied, adding a store no longer lets old bytes move: that takes the operator's word.

**What remains.** A new store is trusted if fewer than three others are marked, or if a trusted one is drained. See [wrong-folders-hours-apart](wrong-folders-hours-apart.md#new-stores).
