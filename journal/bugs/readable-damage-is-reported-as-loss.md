# Damage that can be read around is reported as loss

Open.

**How it showed.** In a full cluster, each copy of a slab had a bad sector in another frame. All reads worked, but the status
and the alert called the slab unreadable. And with repacking paused, fsck counted three missing chunks where one was lost.

**Cause.** A meta node may not read slabs, so only a repair tells it whether damaged copies cover for each other, and a full
cluster makes none. fsck counts extents by slab, and does not know where in the slab they lie.

**Fix.** None yet. The first needs a store that surveys a slab for the meta node, the second an audit that gives places.
Neither has been tried. Both reports err towards alarm, about a slab that really is damaged.

**Tests.** `TestScatteredDamageInAFullClusterIsNotCalledUnreadable` and `TestFsckCountsOnlyTheChunksThatALostFrameIsIn` in
`maintenance/repair`, both expected to fail.

**What remains.** All of it, until the cluster has room or repacking is resumed.
