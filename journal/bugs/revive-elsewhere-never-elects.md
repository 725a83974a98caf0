# A meta node that was revived at another address did not end the wait

**Found by** the review of 0742b95.

**How it showed.** With four meta nodes and three replicas, `quarry node revive meta-3 --accept-loss --host NEW` left the root group
"electing a leader" for ever, although all meta nodes ran.

**Cause.** An election that rests on restarted replicas first compares them with the stores. That call went to the address in the roster,
while Raft's messages already went to the new one. So the revived node counted as unheard, and no election with its vote was allowed. Only
the root group could have recorded the new address.

**Fix.** `Server.compareReplicas` uses the same address as Raft's messages. A gateway's calls still go by the roster until the root group is
back. `quarry recover` does not suffer from that, because a revived node has no replica that could go on.

**Tests.** `TestMetaNodesRevivedAtOtherAddressesEndTheWait` in `test/lifecycle`. It has four meta nodes, and loses one or two of them.

**Cost.** None.

**Review.** The change was read and the reproduction rerun, and nothing was found. No other version of it was tried.
