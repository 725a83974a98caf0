# A change that a new timeline had dropped was acknowledged

**Found by** `TestForgetfulMachine -seed 16` at e24e26f2, as six orphans that nobody reclaimed. The cause is in 87df9c45 too.

**How it showed.** A leader and one follower committed a change while no store could be reached, so its answer waited for the panel. The leader stood still, and the follower's machine went back.
The shard rightly began a new timeline without the change. When the old leader woke, it installed a snapshot of that timeline, and then acknowledged the change. In the seed that was a slab's record. A put is lost in the same way.

**Cause.** A store counted as having an entry if its own point lay at a later index, and was in this node's log. That assumes that the entry is in that log too, which the snapshot had ended.

**Fix.** `tellChanges` also requires that the replica still holds the entry. Otherwise the answer is "unknown", and the client sends the change again. Reads that wait for the panel take the same path.

**Test.** `TestAChangeThatANewTimelineHasDroppedIsNotAcknowledged`.

**Cost.** One more look at the log, for a store that has not simply kept what it was sent.

**A second model** found that its test fails on 87df9c45, and that the fix was [not whole](catching-up-misleads-a-deposed-leader.md). It accepted the short cut `keepsEntry`, which compares the entry's own term and stamp.
