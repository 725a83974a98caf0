# A very hot file outran its repack, and the status called that on time

**Found by** an outside test of the limits.

**How it showed.** At 80,000 appends a second, one log had 4.4 million extents after 100 s. The status said 0.2 s overdue.

**Cause.** A file gets one window of 4,096 extents at a time, and is due anew after each. So the queue showed only the age of the last window.

**Fix.** From version 12 the status and its metric also count the age of the next staged byte. The queue keeps its order, or one long file would starve the others.
A repacker now also [follows a file from window to window](../repacking-far-away.md), and repacks those together.
With 80,000 appends a second to one file and 10 ms between nodes, it had repacked 98 % of the bytes after 30 s, and before that 23 %.

**Tests.** `TestTheStatusShowsHowLateTheRestOfALongRepackIs`, `TestARepackKeepsUpWithOneHotFile` and `TestAFileWhoseWindowsAreRepackedTogetherKeepsItsBytesAndSettles`.

**Cost.** A shard's summary reads up to eight entries, and the extents before their first staged one, while repacks are due.
