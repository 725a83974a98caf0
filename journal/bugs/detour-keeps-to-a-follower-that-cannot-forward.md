# A gateway kept to the one follower that could not reach the leader

**Found by** an outside test of broken links.

**How it showed.** One machine, with a gateway and a follower, could not call the leader's. That gateway answered 503 for the leader's shards as long as the fault lasted. With only the gateway cut off, writes paused for three seconds.

**Cause.** The client detoured through whichever replica had named the leader, which was always the next in turn. It also waited for two timeouts first.

**Fix.** When a leader is silent for half a second, or is named after a call to it has failed, the client probes it directly and through every other replica at once. It takes a way only if a probe has just come through it, and the direct one has not.
The way that failed last must wait twice as long for that. The attempts on the old way end at once.

**Tests.** `TestADetourPassesOverAFollowerThatCannotForward`, and `TestOneBrokenLinkPausesWritesBriefly` for all pairs of roles, silent and refusing, in each direction and in both.
Its longest pause was 0.62 s in silence and 0.13 s with refusals, in simulated time. With only three stores, a gateway that loses one cannot write, so it has four.
On real processes, a link from a gateway to a meta node or a store that dropped only packets of over 1,400 or 3,000 bytes paused batches for at most 0.8 s, in one run each.

**Cost.** Up to four rounds of probes a second for each leader that a client cannot reach.
