# A leader that was cut off from the stores stopped its shards for six seconds

**Found by** an outside test of partial cuts.

**Cause.** Only a request's last retry, after five seconds, showed that the panel did not answer. Until then the leader told its clients that it was still working.

**Fix.** After 150 ms the leader probes its panel, and if that waits too, so do its peers. Half a second later it hands over to one that was answered, and ends its waiting requests with an unknown outcome. If nobody is answered, nobody moves. Writes now pause for 0.8 to 0.9 s.

**Tests.** `TestALeaderThatIsCutOffFromTheStoresPausesWritesBriefly` and `TestALeaderStaysWhileNobodyReachesTheStores`.

**Cost.** Two probes a second while a panel is slow. It needs version 12.
