# `sync --from` wrote every hole as stored zeros

**Found by** an outside test of backups and upgrades, on real processes.

**How it showed.** A hole of 256 MiB took 768 MiB in the new cluster, and a run with one of 1 TiB did not end.

**Cause.** The copy read each file by a plain GET, and its verification hashed all zeros.

**Fix.** It takes the holes from an export, and reads only what lies between. The verification's sum skips blocks of zeros.

**Tests.** `TestASparseFileCostsOnlyItsBytes`, `TestASparseSumDependsOnlyOnTheBytes`.

**Cost.** A source without exports, which is 01c5657 or earlier, shows no holes, and its zeros are still copied.
