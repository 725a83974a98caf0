# Five replicas gave one zone a majority of every group

**Found by** an outside test of the operator's tools.

**How it showed.** With meta nodes three, one and one in three zones, `quarry node replicas 5` succeeded, and the loss of one zone then stopped the cluster.

**Cause.** Only the number of meta nodes was checked.

**Fix.** The change asks `placement.CheckChange`, for racks and for zones. `quarry init` prints a new cluster's zones and gaps.

**Tests.** `TestNoChangeThatIsAllowedCostsAZoneWhateverIsDown`, `TestFiveReplicasAreRefusedIfOneZoneWouldHaveThree`, `init_zones.txtar`.

**Cost.** None.
