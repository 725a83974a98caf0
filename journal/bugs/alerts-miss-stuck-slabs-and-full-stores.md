# No alert fired for a stuck slab beside other repairs, or for a full store

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** By reading: `QuarryRepairStuck` needs a cluster that mends nothing, and no rule used `quarry_store_full`.

**Cause.** The rules were missing.

**Fix.** `QuarrySlabsStayEndangered` fires for a shard whose count has not fallen for an hour, and `QuarryStoreFull` for a store that has been full for ten minutes.

**Tests.** `monitoring/alerts_test.yml`.

**Cost.** None.
