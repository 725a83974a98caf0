# A very hot file outran its repack, and the status called that on time

**Found by** an outside test of the limits.

**How it showed.** At 80,000 appends a second, one log had 4.4 million extents after 100 s. The status said 0.2 s overdue.

**Cause.** A file gets one window of 4,096 extents at a time, and is due anew after each. So the queue showed only the age of the last window.

**Fix.** From version 12 the status and its metric also count the age of the next staged byte. The queue keeps its order, or one long file would starve the others.
**The file still falls behind:** that is the known issue `one-hot-file-outruns-its-repack`.

**Tests.** `TestTheStatusShowsHowLateTheRestOfALongRepackIs`, and the marked `TestARepackKeepsUpWithOneHotFile`.

**Cost.** A shard's summary reads up to eight entries while repacks are due.
