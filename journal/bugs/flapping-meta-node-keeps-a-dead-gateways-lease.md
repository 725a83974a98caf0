# While a meta node kept restarting, no lease lapsed and no space returned

**Found by** an outside test of full disks.

**How it showed.** After one restart of a gateway, with a meta node that crashed every 35 s, no slab was deleted until the stores were full.

**Cause.** A leader had to watch a lease for 45 s within one term, and each restart begins a new one.

**Fix.** From version 12 a leader commits each 10 s of silence. The next goes on from there, but watches for 10 s itself. Terms that are too short for a renewal still count for nothing.

**Tests.** `TestASilenceAddsUpOverTermsThatAreLongEnoughForARenewal`, `TestSpaceReturnsWhileAMetaNodeKeepsRestarting`.

**Cost.** Four more small commits in each shard for a holder that has ended.
