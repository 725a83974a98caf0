# A leader that lost packets kept its shards

**Found by** an outside test of the new judge of leaders. No release had it.

**Cause.** The judge went by the shortest recent round trip, which loss does not move, and no longer read the clients' reports of late commits.

**Fix.** Those reports are one of its measurements, in a cell that is not busy.

**Tests.** `TestALeaderThatOnlyItsClientsFindSlowHandsOver` and `TestClientsAreHeededOnlyIfTheirComplaintsLastInACalmCell`.

**Cost.** None.
