# `quarry recover` asked only the nodes that the backup lists

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Whole meta machines went back to before a gateway was replaced. If the stores had been replaced too, or an unused meta identity had been taken back, a revoked key
and an ended admin token passed again, and the present token got 401. In the first case the removed gateway could write. The gateway that ran the command knew better.

**Cause.** The recovery asked the nodes of the meta node's own roster, which was the backup's. The stores' seals were either not asked for, or had a later salt.

**Fix.** It also asks the nodes that the operator's gateway names in its request, and those whose heartbeats the meta node has had (`meta/access.go`). More thieves can so be asked. Therefore
a node counts once however many addresses it has, a store that a seal or a meta node calls removed does not count, and a meta node is asked only if the roster lists it.

**Tests.** `TestARecoveryAsksNodesThatJoinedSinceTheBackup`, `TestThievesGainNothingByBeingNamedInARecovery`. In both of the tester's cases the ended keys get 401, and the removed gateway ends.

**Cost.** One field in the protocol, and a lookup for each heartbeat.

**What remains** is [a bug of its own](recover-cannot-open-later-seals.md): machines from before the end of a meta certificate cannot open the later seals.
