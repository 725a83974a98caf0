# A reclaim kept the files that a new rule had just expired

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** It was done, and the files stayed on three disks for 60 days.

**Cause.** The walk of the rules queued those files after the request, and the reclaim waited only for checks up to the request. Files that awaited the root group, and a rename's victim, were missed likewise.

**Fix.** A shard notes how far it has queued files whose expiry had passed, and begins only after the transactions, messages and rules of the time. See [the reclaim's steps](../confirmed-reclaims.md).

**Tests.** `TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes`, and `TestErasing` in the simulation.

**Cost.** One comparison when a file enters the expiry queue.
