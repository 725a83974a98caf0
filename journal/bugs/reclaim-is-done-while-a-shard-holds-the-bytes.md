# A reclaim was done while another shard held the deleted bytes

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** A later append of another shard shared the secret's staging slab, and a download kept that.

**Cause.** The status went by when each hold was made, and not by the slab.

**Fix.** [The reclaim's steps](../confirmed-reclaims.md) wait for the records of all staging slabs up to the end of the primers.

**Tests.** `TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes`, and `TestErasing` in the simulation.

**Cost.** A reclaim takes at least 25 s.
