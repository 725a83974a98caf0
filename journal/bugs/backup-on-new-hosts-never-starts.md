# Meta nodes that were all revived on new hosts never started

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** All three meta machines were lost, revived with `--host`, and started on their backups. The status said for ever that none of them answered, and `quarry recover` failed.
The newest folders did not start on new hosts either.

**Cause.** Only a running root group records a new address. Stores and gateways had only the old ones, and so had the meta nodes once they had loaded the roster from their folders.

**Fix.** While the root group is away, a revived meta node announces its address to all nodes; later only to those that are down (`meta/revived.go`). A node checks that a later certificate than its roster's answers there,
and none at the old address, and then passes all calls for the old address on. It tells others that ask, so nodes that joined since the backup find the way too. This lies below the polls about membership, and changes no roster:
the revived node is believed no more than if it had taken over its old address. It lapses after 20 seconds unless it is checked again, in case the old machines come back.

If only one of them had a backup, `quarry recover` could take effect and yet report that too few meta nodes had confirmed their members, on the old hosts too. That answer no longer waits for a poll.

**Tests.** `TestABackupStartsThoughAllMetaNodesHaveMoved`, `TestTheNewestFoldersStartThoughAllMetaNodesHaveMoved`, `TestAGatewayThatJoinedSinceTheBackupFindsTheMovedMetaNodes`, `TestAThiefDrawsNoCallsByAnnouncingARevival`. The tester's script passes.

**Cost.** Two fields in the protocol. A revived meta node calls each node that is down every two seconds, and all nodes while the root group is away.

**What remains.** Some node that the backup lists must still run at its address, or a node's identity must be newer than the revivals. A node that has missed both a revival and the end of that certificate
can be led to its thief, who needs no longer hold the old address. The polls expose that thief as they do any other.
