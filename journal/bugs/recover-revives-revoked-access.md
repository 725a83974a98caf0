# `quarry recover` let revoked keys and removed nodes back in, and locked the operator out

**How it showed.** An independent review revoked a key, rotated `admin_token` and removed a gateway, and then recovered from an earlier backup. All three had access again, and the token in `cluster.json` got 401.

**Cause.** A recovery gave the old roster a higher version, so every node dropped its newer one.

**Fix.** When it accepts the loss, each replica of the root group asks all nodes who their rosters let in (`meta/access.go`). The leader commits the answers just before the recovery, so no node ever adopts a roster without them.
From each answer that is newer than its own roster, the root group takes the removals, the revivals and the versions of the cluster's keys, and it drops every key that the answer lacks (`roster/access.go`).
A node now also writes its roster to its identity after a revocation.

Stores are told of no keys, so they speak only of nodes. One is believed only if a second says the same: a store that was taken over could otherwise force a recovery by its objection, and then remove every node.

A store that was removed since stays listed, as down and draining, though no node lets it in. The old metadata still has copies on it, and repair looks only at listed stores: without the listing, those slabs stayed at two copies in a "healthy" cluster.

**Tests.** `TestRecoverLetsNobodyBackIn` on real processes. `TestARecoveryKeepsOutWhatWasEndedSinceTheBackup`, in which only the meta nodes' identities, the gateway or the stores know. `TestOneStoreDecidesNothingAboutAccessInARecovery`, and `roster/access_test.go`.

**Cost.** One more call and one more command in the protocol. `quarry recover` takes up to two seconds longer if a node is silent. Every node writes its identity once after a revocation. The operator removes such a store once more.

**What remains.** A change is undone if the meta nodes' identities have gone back too, and no gateway that knows of it answers (nor, for a removal, two stores). For a meta node's removal or revival a gateway does not count. If old metadata has run unnoticed and the right folders are then recovered, the keys that it lacked are dropped too.
The command itself goes through a gateway, so that one must have missed the change too. Stores are told of no keys, and to wait for every gateway would let a lost one block the recovery.
Only nodes that the meta nodes know of are asked. If two gateways each call the other removed, and neither a meta node nor two stores know better, both are ignored.
`TestARecoveryOfWholeMachinesKeepsOutAKeyThatNoGatewayReports` shows the first case, and is expected to fail. All that answers is then as it would be had the key never been revoked, but for the stores' points,
which do not say what has changed. The recovery could only end every key, the operator's among them, or the stores would have to keep the keys' names.

**Review.** The reproduction passes, and one lying store changes nothing. Any one gateway was believed in everything, which made two new holes. After whole machines had gone back,
a gateway that had been removed since could set the admin's key and remove stores, although every other node knew of its removal. And a gateway could have all meta nodes
removed, which crashed them and ended the cluster for good. A gateway that is said to be removed is now ignored, and none is believed about a meta node
(`TestARemovedGatewayDecidesNothingAboutAccessInARecovery`, `TestAGatewayShutsOutNoMetaNodeInARecovery`). A gateway that is a member is still believed about stores; it can delete every file anyway.
