# A rollback of any length went unnoticed while the stores could not be told

**Found by** the review of 0742b95.

**How it showed.** An independent review kept the meta nodes from calling the stores for ten seconds, and then put their folders back to the start of that time. All appends of those seconds were gone.

**Cause.** Nothing held commits back while no store heard of them, and the stores were the only witnesses.

**Fix.** The marks in the meta nodes' identities, as in [recent-meta-backup-loses-writes](recent-meta-backup-loses-writes.md). They need no store.

**Tests.** `TestOldFoldersStopThoughNoStoreWasToldOfTheLaterWrites`.

**Cost.** None beyond that of the marks.

**What remains.** Whole machines that go back, identities included, are noticed only by a gateway that has kept running, or by the stores, which are [told of each change before its client](recent-meta-backup-loses-writes.md) if they answer.

**Review.** The reproduction passes, and its test mutes the gateway, so that it rests on the marks. [The marks were reviewed together](recent-meta-backup-loses-writes.md).
