# A meta node passed its stated 1 GiB with 650,000 files

**How it showed.** Under `quarry bench attacks --attack listings,batch-flood --files 650000`, meta nodes took 1.0 to 1.2 GiB.

**Cause.** About 630 MiB were live, Pebble's cache included, and the collector let as much as 320 MiB of garbage or more gather on top.

**Fix.** A meta node has a soft memory limit of 960 MiB, like the gateway's. It rises only once more than 832 MiB are live, so that the collector never runs without pause.
The same attacks now peak at 896 MiB.

**Tests.** `TestAMetaNodeStaysUnderAGibibyteWithManyFiles`, which needs `QUARRY_HEAVY_TESTS=1`, and `TestAMetaNodesLimitKeepsItsStatedMemoryAndLeavesRoomForGarbage`.

**Cost.** A meta node with between about 600 MiB and 1.5 GiB of live memory collects more often. What that costs in appends a second was not measured.
