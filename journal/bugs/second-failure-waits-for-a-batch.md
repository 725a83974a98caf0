# A slab that had lost a second copy waited for a long batch of repairs

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** While one store was being refilled, another came back empty. A slab with a single copy left waited behind up to 1,024 that had two.

**Cause.** A batch gave way only to a store that was given up.

**Fix.** After 90 s, a batch begins no further copy once any store has come or gone. The next scan orders the slabs anew. Copies under way are finished.

**Tests.** `TestASlabThatLosesASecondCopyGoesBeforeTheRestOfABatch` in `maintenance/repair`.

**Cost.** A scan every 90 s while a store keeps restarting.
