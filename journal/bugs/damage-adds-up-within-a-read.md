# Damage in different places added up within one read

**Found by** the review of 0742b95. For stripes, [an earlier review](../bugs-found-by-review.md) had seen it and left it.

**How it showed.** Three stores each had one damaged place in an extent, each in another frame. A read failed, and in a
full cluster, where repair cannot run, it failed for good.

**Cause.** A request needed one copy that was sound for a whole part, and one unreadable sector failed a request at
every offset.

**Fix.** A request that has met damage is repeated frame by frame. So is one that finds copies missing or short twice. A
store's answer now counts for more than another's silence in that decision. A whole chunk that was read in pieces is
still checked against its committed checksum.

**Tests.** `TestDamageInDifferentPlacesDoesNotAddUp` in `maintenance/repair`.

**Cost.** A read that is bound to fail makes more, and smaller, requests during its 20 seconds.

**Review.** Whole and unaligned reads of a compressed file, with bad sectors on three full stores, give the right bytes in
copies and in stripes (`TestScatteredDamageDoesNotAddUpInACompressedFile`).
But one read of 1,000 small appends whose slab was lost made 51,000 calls to the stores and 16,000 to the metadata. If more than
32 frames have failed by themselves, they are now asked for together again (`TestAReadOfALostSlabCausesNoStormOfRequests`).
