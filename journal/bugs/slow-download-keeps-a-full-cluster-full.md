# One slow download kept a full cluster full

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** After 13 of 31 MB were deleted, every write got 507 for as long as the download lasted.

**Cause.** The repacker emptied pinned slabs, which frees nothing, until the emergency space was gone.

**Fix.** Making room, merging and the budget for dead bytes pass over pinned slabs. A pin shows only with the next renewal, so while the cluster is full, only half a slab's worth for each three stores may await release.

**Tests.** `TestADownloadKeepsNoClusterFull`.

**Cost.** One more query for each slab. Until there is room again, the repacker may wait a few seconds between slabs.
