# A lost report of a slab's length stopped its repair

**Found by** the review of 0742b95.

**How it showed.** If a slab's home shard was away for ten seconds when the writer left the slab, the slab was not repaired
for as long as any other shard was down.

**Cause.** The writer reported the length once, and the report could also be shed. Without it a slab did not close while a
shard was silent.

**Fix.** The report is never shed, and is repeated for up to an hour. Without one, the reclaimer now [asks the
stores](dead-writers-slab-waits-for-every-shard.md).

**Tests.** `TestASlabIsRepairedAlthoughItsHomeMissedTheWritersReport` in `maintenance/repair`.

**Cost.** None.
