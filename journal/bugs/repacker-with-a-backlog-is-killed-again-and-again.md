# A repacker that returned to a backlog was killed again and again

**Found by** an outside test of the limits.

**How it showed.** After 100 s of backlog on 64 shards, a repacker wanted 2.9 GiB. In 1 GiB it was killed within two seconds of each start, and made no swap.

**Cause.** Each shard that was due loaded up to 98,000 extents, and only then waited for one of eight rounds. The rounds were counted too, and not weighed.

**Fix.** A shard takes the memory for the longest windows before it asks for any, and gives back what they did not need. So does each rescue, merge and cleaning. A round takes memory by its bytes.

**Test.** `TestARepackerThatReturnsToABacklogAsksForNoMoreWindowsThanFit`.

**Cost.** In 1 GiB, six shards read their windows at once, and the same backlog went in under 30 s at 687 MiB. Without a limit 54 do.
