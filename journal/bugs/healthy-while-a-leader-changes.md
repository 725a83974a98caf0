# The status said healthy while a leader changed

**Found by** a tester of recent fixes, on real processes.

**How it showed.** A slab was lost for good. When its shard's leader was paused for a second, 26 of 1,266 answers of the status were healthy all the same. A script that waits for the first healthy answer picks just those.

**Cause.** The followers reported at once, and the leader only after it had resumed and stepped down. So no report was a leader's, and only those tell of slabs, clocks and lagging replicas.
The status took such a leader for out of reach, and so for named already. [An earlier fix](healthy-too-early.md) had mended this for unconfirmed replicas alone.

**Fix.** A group without a leader's report is a problem in itself.

**Tests.** A case of `TestEachTroubleIsNamedOnce`.

**Cost.** The status is not healthy for a moment if both of its looks meet a change of leader.
