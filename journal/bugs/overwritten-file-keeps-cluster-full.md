# One file with many overwrites kept a full cluster full

**Found by** a tester of the core, on real processes.

**How it showed.** A cluster filled while repacking was paused, and a file of 1 MB got 5,800 overwrites of 8 bytes. All other files were deleted and repacking resumed. After ten minutes writes still got 507.

**Cause.** A plan goes back to the start of a short run at its window's end, to merge it with what follows. That makes progress only if the run has become one extent.
A full cluster moves only the staged extents, so the next window was the same, and the staged extents behind it kept every staging slab.

**Fix.** In a full cluster the next window begins where the last one ended. A relative: bytes that such a plan leaves alone counted against its budget,
so it crept towards the staged end of a long file at 32 MiB a round. Only what it moves counts now.

**Tests.** `TestAFullClusterSoonReachesEveryStagedExtent`, and `TestAPassSettlesAnyFile`, which now also makes the passes of a full cluster.

**Cost.** None.
