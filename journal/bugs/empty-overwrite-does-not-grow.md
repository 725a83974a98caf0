# An empty overwrite past the end did not grow the file

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** `PATCH ?offset=10` without bytes on a file of 3 got 200 and left 3, so a following append landed in the wrong place.

**Cause.** The size was set only where chunks were laid.

**Fix.** The gap is made anyway.

**Tests.** `TestAnEmptyOverwritePastTheEndGrowsTheFile`.

**Cost.** Such an entry in the log means something else now, which data format 7 covers.
