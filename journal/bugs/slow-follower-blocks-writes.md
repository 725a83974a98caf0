# A follower with a slow disk blocked its shards' writes

**Found by** the review of 0742b95.

**How it showed.** One meta node's fsyncs took seconds. The shards that preferred it took no write for one second in every two, without end.

**Cause.** Their leaders kept handing it the lead. A group takes no command during a transfer, which fails after a second unless the follower has the whole log.

**Fix.** The fix for [slow voters](slow-voter-elections-never-end.md) had already mended the reproduction: a node whose log keeps a write waiting for a second says so, and is handed nothing.
But fsyncs of 0.6 s do not count as slow, and two of them outlast a transfer. With those, writes still paused 37 times in three minutes. So a leader now leaves any follower alone
that has failed to take over, whatever the reason: for 3 s, and four times as long after each failure, up to two minutes.

**Tests.** `TestAFollowerWithASlowDiskDelaysNoWrite` and `TestAFollowerThatFailsToTakeOverIsLeftAlone`.

**Cost.** After a failed transfer, the leaders are spread evenly a little later.

**What remains.** A node with fsyncs of about half a second does take over, and then leads slowly until its callers have found it late.
