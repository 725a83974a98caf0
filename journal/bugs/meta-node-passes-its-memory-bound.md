# A meta node passed its stated 1 GiB with 650,000 files

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/guarantees.md.

**How it showed.** Under `quarry bench attacks --attack listings,batch-flood --files 650000`, meta nodes took 1.0 to 1.2 GiB.

**Cause.** About 630 MiB were live, Pebble's cache included, and the collector let as much as 320 MiB of garbage or more gather on top.

**Fix.** A meta node has a soft memory limit of 960 MiB, like the gateway's. It rises only once more than 832 MiB are live, so that the collector never runs without pause.
The same attacks now peak at 896 MiB.

**Tests.** `TestAMetaNodeStaysUnderAGibibyteWithManyFiles`, which `make test-memory` runs in CI, and `TestAMetaNodesLimitKeepsItsStatedMemoryAndLeavesRoomForGarbage`.

**Cost.** A meta node with between about 600 MiB and 1.5 GiB of live memory collects more often. What that costs in appends a second was not measured.

**Review.** An independent review ran the same attacks on 3,000,000 files, on a busy machine. Live memory levelled off at about 800 MiB and the peak was 968 MiB. A meta node collected about once a second,
which took 4 % of its cores at most, and no request failed. So the limit does not make it thrash. The test of the real process had left CI, and is back as a stage of its own.
