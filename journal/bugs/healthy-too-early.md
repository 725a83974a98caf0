# The status said healthy before an emptied meta node had its replicas

**Found by** the review of 0742b95.

**How it showed.** A meta node was killed, emptied and started at once. For less than a heartbeat the status said healthy. A script
that then stopped the next meta node, as the runbook allows, stopped some shards.

**Cause.** The leader still went by what the node's last incarnation had said. The status corrected that only if the node reported an
unconfirmed replica, but an emptied node has no replica to report until a leader has sent it something.

**Fix.** A voter counts as caught up only if its leader says so, and the node itself reports a confirmed replica of that group.

**Tests.** `TestHealthyMeansThatAnotherMetaNodeMayGo` in `metadata/meta`, and "an empty disk" in `TestEachTroubleIsNamedOnce`.

**Cost.** None.

**Review.** The change was read and the reproduction rerun, and nothing was found. No other version of it was tried.

**Second fix.** On f0aec0f the reproduction showed again, in one of its 30 timings with the disk kept. A shard's leader had changed between two nodes' reports, so none said that it led,
and only the groups with a leader's report were searched for unconfirmed replicas. That gap was old, and other fixes had moved the timing onto it. A follower's list of voters now stands in
for the leader's. "A restart as the leader changes" in `TestEachTroubleIsNamedOnce` shows it, and all 60 timings pass.

**Review of the second fix.** 1,800 other timings and shapes passed, as they do without it, and 18,000 polls of a healthy cluster blamed nobody. By reading: while no leader reports,
a confirmed voter that lags goes unnoticed, and during a move a former voter may be called behind for a moment.
