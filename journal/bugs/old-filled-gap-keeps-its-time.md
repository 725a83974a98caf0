# A gap that an earlier release has filled keeps its time

**Found by** reading [the fix for repacked gaps](write-into-a-repacked-gap-gets-an-old-time.md). It is open.

**How it showed.** The last release repacked two writes of one second, with a gap between them. After the upgrade the file was truncated into the gap, and `?since` missed a line that had just been written there.

**Cause.** That release gave such a chunk no index. Its gap is stored just as zeros that a client has written, and an overwrite of those keeps their time.

**Why it is not fixed.** No code was tried, as nothing tells the two apart. To take all such zeros for a gap would give wrong times to written ones instead, in new files too.

**Test.** `TestAWriteIntoAGapThatTheLastReleaseHasFilledGetsItsOwnTime`, which is expected to fail.

**A limit** since [the oldest version is 10](../the-oldest-version.md). Nothing was fixed, and the test pins that no byte is lost.
