# A reclaim hung on a slab that came back to life

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** In an idle cluster it stood still until the hourly pass.

**Cause.** The repacker passed over a hold without live bytes and took the request for served. The slab was still open, and got another file.

**Fix.** The repacker and the status share `Summary.Reclaims`, and the repacker goes on until such a hold is released.

**Tests.** `TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes`, and `TestErasing` in the simulation.

**Cost.** A pass every 15 s while a reclaim waits for a reader.
