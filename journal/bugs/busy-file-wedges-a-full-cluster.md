# A file that was busy for some seconds left a full cluster full for good

**Found by** an outside test of full disks.

**How it showed.** Four minutes after a client had stopped renewing an expiry, every write still got 507.

**Cause.** The repacker moved all but that file out of one slab after another, until no room was left to finish any.

**Fix.** From version 12, a move out of a slab consumes only the file's bytes, so no setting refuses it. And the repacker begins no further slab while more than one for each three stores cannot be finished.

**Tests.** `TestABusyFileWedgesNoFullCluster`.

**Cost.** None.
