# A rotten page of receipts made a meta node panic at each start

**Found by** an outside test of damaged disks.

**How it showed.** The node started, and panicked when a repeated request needed the page. That command was in its log, so each later start panicked too. A leader that met such a page while it
sent a snapshot halted, and advised emptying its folder, which would have been the second empty one.

**Cause.** A start reads only the last page of a finished layer. A replica had no other answer to damage than to end its node.

**Fix.** A replica whose command needs the page stops applying, and gives up the lead. It keeps its log and its vote until another replica leads, and then starts again empty, from a snapshot.
A leader that cannot read a snapshot hands its group over and keeps its state. The page goes with its receipts, within 15 minutes. A start that finds damage by itself still refuses the folder.

**Tests.** `TestAReplicaWithARottenPageOfReceiptsStartsAgainFromTheOthers`, `TestALeaderWithARottenPageOfReceiptsLeavesASnapshotToAnother`, `TestTheOnlyReplicaKeepsWhatItHasBesideARottenPage`.

**Cost.** None.
