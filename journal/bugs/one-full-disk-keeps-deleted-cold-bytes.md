# One full disk kept deleted bytes of cold files for good

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** A reclaim waited without end for enough stores, and nothing freed that disk.

**Cause.** Cleaning waited for full stores as if they were about to return.

**Fix.** It waits only for stores that are down or marked. Beside full ones it writes a narrower stripe, or uses their emergency space rather than write copies. A merge during which a store fills leaves the remaining stripes alone.

**Tests.** `TestAFullDiskHoldsUpNoReclaim`, `TestAMergeOnNearlyFullDisksMakesNoCopiesOfStripes`.

**Cost.** Such files are rewritten once more when the wider code fits again.
