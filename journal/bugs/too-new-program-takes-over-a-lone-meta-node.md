# A program that was too new migrated a cluster's only meta node

- **Found by** an outside test of upgrades.
- **It showed:** The node neither ended nor could go back. The same happened to any node whose network was down as it started.
- **Cause:** It asked only the other meta nodes, once, and took silence for a cluster that had stopped.
- **Fix:** It asks other roles too. A node that has run before keeps asking until another host has answered, or turned the connection down.
- **Test:** `the only meta node` in `TestThisProgramLeavesANodeOfARunningOlderReleaseAlone`, and `TestSilenceDoesNotPassForAStoppedCluster`.
