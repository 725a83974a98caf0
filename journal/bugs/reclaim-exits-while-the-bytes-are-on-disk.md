# A reclaim ended while all copies were still on the disks

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** `quarry reclaim` exited with 0, and the bytes lay in the stores' spares for 20 s more.

**Cause.** It knew only the shards' holds.

**Fix.** [The reclaim's steps](../confirmed-reclaims.md) end with each store's word that it has deleted its orphans, spares and padding.

**Tests.** `TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes`, and `TestErasing` in the simulation. `TestAReclaimEndsInABusyCluster`.

**Cost.** A reclaim waits for a store that is down, and in an upgrade for the finish.
