# Stores outside a panel objected for entries that nobody had heard of

**Found by** the first form of `TestCells`, which was then given a recovery.

**How it showed.** The meta machines went back to a moment after which nothing had been acknowledged, and rightly went on with their panel. Other stores then objected, to these folders and to the newest ones, until the operator ran `quarry recover`.

**Cause.** Each second a leader told a few of all stores how far it had applied its log, whether or not its panel had those entries. So did [a leader that had resumed from memory](resumed-meta-nodes-mislead-stores.md).

**Fix.** That round tells only what a majority of the panel has saved (`commit/spread.go`). A leader that has made no change yet asks a majority first.
The first attempt let such a leader tell its entries unasked, and a root group that elected after a resume misled the stores as before.
The second never told of a node's admission, for which no poll waits. `TestAGatewayThatJoinedSinceTheBackupFindsTheMovedMetaNodes` caught that, and the round now has the panel save such a change.

**Cost.** One question to the panel in each idle term, and none for a change. While the panel lacks its majority, that round takes a second longer.

**Tests.** `TestNoStoreOutsideThePanelObjectsForAChangeThatThePanelNeverHad`. Without its recovery, `TestCells` failed 24 of 50 seeds of that story, and now one.
There a store objected after a change of panel had been cut short. By reading, it was a new member, and those must be told beside the old ones. `TestCells` now fails if any other store objects.
