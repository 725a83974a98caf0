# A store that was out of inodes or over a quota was not full

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** Every write to the store failed, and the status said healthy.

**Cause.** Only the free blocks counted.

**Fix.** A store is also full while its probe meets such a lack.

**Tests.** `TestAStoreWithoutInodesOrOverItsQuotaIsFull` in `maintenance/repair`.

**Cost.** None.
