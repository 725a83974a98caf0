# A name that is often replaced cannot be linked or renamed from afar (open)

**Found by** a tester of [the mended barriers](barrier-outlives-a-refused-rename.md), on real processes.

**How it showed.** One client published a name by put and rename, 13 times a second. Another, whose gateway was 20 ms from the meta nodes, got 503 after 20 s for each of 8 links and renames of that name. Before that mend all 43 were served, the slowest in 5 s.

**Cause.** By reading: only a transaction's decision now sets a barrier, and only while the source's link still exists. If the source has been replaced since the beginning, the request starts over without one.
A request that loses the race between its name's shard and its file's never asks for one either. So at 400 ms each way even a put or an append starves, before that mend too.

**Fix.** None yet. The mend stays, as the bug before it let any key stall a file. **Left to try:** a beginning that follows such a start-over could set a barrier on the name, which the decision ends.

**Tests.** `TestANameThatIsOftenReplacedCanStillBeLinked` is expected to fail.

**Cost.** None.
