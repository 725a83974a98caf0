# A restarted meta node lends a roster that the stores do not know of

**Found by** reading, after [the fourth fix for whole machines](recent-meta-backup-loses-writes.md). It is open.

**How it shows.** All meta nodes lose power between the commit of an edit and the stores' hearing of it. One returns alone, and a gateway borrows its roster and finds the new bucket, rule or key.
If the whole machines then go back to before the edit, nothing objects. The edit was never acknowledged.

**Cause.** The replica lends the roster from its identity, but tells the stores only how far it has applied its log again. No point is known for the kept roster.

**Attempt.** 36572c7 lent only what had been applied. That [locked the operator out after a restore](stale-gateway-locks-out-recover.md), and was undone. A fix would keep the point with the roster.

**Test.** `TestARestartedMetaNodeLendsNoRosterBeforeTheStoresKnowOfIt`, which is expected to fail.
