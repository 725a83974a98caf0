# Old metadata started with a majority of the stores, and deleted a permanent file

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** An independent review made a file permanent while three stores of five were down, and later started the meta nodes on a backup while the other two were down. The old metadata deleted all copies of the file.

**Cause.** The stores that had heard of the change and those that were asked need not overlap.

**Fix.** The marks in the meta nodes' identities, as in [recent-meta-backup-loses-writes](recent-meta-backup-loses-writes.md).

**Tests.** `TestOldMetadataDeletesNothingWhenTheStoresThatKnowBetterAreDown`.

**Cost.** None beyond that of the marks.

**What remains.** Whole machines that go back, identities included, are noticed only by a gateway that has kept running, or by the stores, which are [told of each change before its client](recent-meta-backup-loses-writes.md) if they answer.

**Review.** The reproduction passes, and its test mutes the gateway, so that it rests on the marks. [The marks were reviewed together](recent-meta-backup-loses-writes.md).
