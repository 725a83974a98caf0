# A leader that no gateway reached stopped its shards

**Found by** the review of 0742b95.

**How it showed.** The gateways were cut off from one meta node, which its peers still heard. Its shards took no request for as long as that lasted, and the status said that they had no leader.

**Cause.** Followers only named the leader, and the client went back to it without end.

**Fix.** If a replica names a leader that a client has failed to reach for a second, the client sends that leader's requests through the replica (`meta/detour.go`). The replica checks
each by its sender's role, and forwards it. The client probes the direct way each second meanwhile. A change of leader would not help if gateways are cut off from different nodes.
The status no longer counts such a group as stopped, and names only the node that does not answer.

**Tests.** `TestALeaderThatNoGatewayReachesGivesWay`, `TestRequestsGoThroughAFollowerWhileTheirLeaderIsOutOfReach`, and the drill `TestShardsLeaveALeaderThatNoGatewayReaches`.

**Cost.** One more hop while the fault lasts, after a first wait of about three seconds. The protocol has a new call, which only meta nodes may make, and new fields.

**Review.** The fix let a removed node in. Through a meta node that had missed its removal, it reached leaders that knew of it. A forwarded request now names its sender, and the leader checks that too
(`TestARemovedNodeGetsNothingThroughAMetaNodeThatMissedItsRemoval`). A role gains no right by forwarding, and a request is forwarded only once.
Scans and watches work through a follower, and no append was lost or repeated while the second hop failed (`TestScansAndWatchesGoThroughAFollower`, `TestAForwardedAppendIsAppliedOnce`).
