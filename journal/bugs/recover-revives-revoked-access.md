# `quarry recover` let revoked keys and removed nodes back in, and locked the operator out

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/operations.md.

**How it showed.** An independent review revoked a key, rotated `admin_token` and removed a gateway, and then recovered from an earlier backup. All three had access again, and the token in `cluster.json` got 401.

**Cause.** A recovery gave the old roster a higher version, so every node dropped its newer one.

**Fix.** When it accepts the loss, each replica of the root group asks all nodes who their rosters let in (`meta/access.go`). The leader commits the answers just before the recovery, so no node ever adopts a roster without them.
From each answer that is newer than its own roster, the root group takes the removals, the revivals and the versions of the cluster's keys, and it drops every key that the answer lacks (`roster/access.go`).
A node now also writes its roster to its identity after a revocation.

Stores and repackers may learn no key, so each roster that they are sent has the same facts under seal (`roster/sealed.go`), and they hand that back. It is encrypted and signed with the secret of the meta nodes' identities
and a salt from the roster, which changes whenever a meta node is removed or revived. A store can thus only repeat what was once true, and a seal that is older than the backup is ignored. The operator's newest token comes back with it.
On its own word a store is believed only about nodes, and only if a second says the same: a store that was taken over could otherwise force a recovery by its objection, and then remove every node.

A store that was removed since stays listed, as down and draining, though no node lets it in. The old metadata still has copies on it, and repair looks only at listed stores: without the listing, those slabs stayed at two copies in a "healthy" cluster.

**Tests.** `TestRecoverLetsNobodyBackIn` on real processes. `TestARecoveryKeepsOutWhatWasEndedSinceTheBackup`, in which only the meta nodes' identities, the gateway or the stores know. `TestARecoveryOfWholeMachinesKeepsOutAKeyThatNoGatewayReports`, `TestOneRestartedStoreIsEnoughToKeepEndedAccessOut`,
`TestAStoreLocksNobodyOutWithWhatItHandsBack`, `TestTheRosterThatRemovesANodeTellsItNoSecret`, `TestOneStoreDecidesNothingAboutAccessInARecovery`, and `roster/access_test.go`.

**Cost.** One more call and one more command in the protocol. `quarry recover` takes up to two seconds longer if a node is silent. Every node writes its identity once after a revocation. The operator removes such a store once more.
Each roster that a store is sent grows by 24 bytes for each key (48 KB at most), and has the removed nodes twice. Three fields in the protocol, and data format 8.

**What remains.** A change is undone if no node that knows of it answers, which no fix can help: to wait for every node would let a lost one block the recovery. Nodes that joined since the backup [are now asked too](recover-asks-only-the-backups-nodes.md).
Whole machines from before a meta node's removal or revival, which the runbook does not allow to be started, cannot open the later seals. For those it takes a gateway, or [two stores](recover-cannot-open-later-seals.md).
If old metadata has run unnoticed and the right folders are then recovered, the keys that it lacked are dropped too.

**Review.** The reproduction passes, and one lying store changes nothing. Any one gateway was believed in everything, which made two new holes. After whole machines had gone back,
a gateway that had been removed since could set the admin's key and remove stores, although every other node knew of its removal. And a gateway could have all meta nodes
removed, which crashed them and ended the cluster for good. A gateway that is said to be removed is now ignored, and none is believed about a meta node
(`TestARemovedGatewayDecidesNothingAboutAccessInARecovery`, `TestAGatewayShutsOutNoMetaNodeInARecovery`). A gateway that is a member is still believed about stores; it can delete every file anyway.

**Review of the seals.** Replayed, damaged and forged seals change nothing, and the reproduction passes. But a recovery took the salt back with the roster, while it kept out a meta node that had been ended since and knew that salt.
With a store's certificate, its thief could have sealed anything for the next recovery. The recovery now keeps the newest salt that its node's identity has (`TestARecoveryDoesNotBringBackAnEndedSalt`). Whole machines that go back still lose it.
