# One disk over 80 % full kept a lost zone's stripes without a spare

**Found by** an outside test of zones and repair.

**How it showed.** After `quarry zone lost`, cold files stayed on six of nine fragments for good, while the status said that they were being copied.

**Cause.** No stripe was narrowed while any store had under a fifth of its disk free, however large that fifth was.

**Fix.** A scan orders the stripes by their spare fragments, and has each emptied if placement finds room for it. One without a spare no longer waits for full stores either. One with a spare becomes copies only if all stripes could. The status says whether they wait for room, a repacker or the end of a pause.

**Tests.** `TestALostZonesStripesAreRebuiltWhereverTheyFit`, `TestAStripeWithoutASpareDoesNotWaitForFullStores`, and `TestShortOfRoom` in the simulation.

**Cost.** A scan that finds such stripes asks each store for its room. A rebuild may now fill the disks.
