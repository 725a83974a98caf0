# The status was healthy while many suspect slabs awaited their examination

**Found by** a tester, by reading, and then shown on a simulated cluster.

**How it showed.** A hundred slabs were reported as damaged, and verifying was slow. After 40 s most were still waiting, and the status allowed the next disk to be replaced.

**Cause.** A suspect counted only once it had been examined, and could not be repaired.

**Fix.** A shard counts one slab as under-replicated while it has more suspects than its last turn got to.

**Tests.** `TestTheStatusWaitsForABacklogOfSuspects`.

**Cost.** None.

**What remains.** A report counts only after the first turn, which begins within three seconds and starts on no more slabs after ten. Until then it is like damage that nobody has found yet.
