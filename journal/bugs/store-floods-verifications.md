# One store could keep the meta nodes from having any copy verified

**Found by** someone who is not recorded.

**How it showed.** With 33 calls of `store.Verify` under way from one store's certificate, a meta node's call was refused as too much work. So no damaged copy was found or replaced.

**Cause.** Stores were allowed that call for their sweep, and shared one short queue with the scrub and with repair.

**Fix.** Stores' verifications have a queue of their own, which they share fairly.

**Tests.** `TestAStoreThatFloodsTheOthersWithVerificationsHoldsUpNoRepair`.

**Cost.** A store may read two copies at once for verifications. They count against the same rate as its repairs.
