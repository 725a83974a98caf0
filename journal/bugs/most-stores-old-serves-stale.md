# Old metadata started while the stores that knew better were down

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** An independent review put back the folders of all meta nodes and of three stores of five, and started the other two late. Meanwhile reads gave old content, and writes were accepted and later lost.

**Cause.** A majority of the stores was taken at its word, though it was as old as the metadata.

**Fix.** The marks in the meta nodes' identities, as in [recent-meta-backup-loses-writes](recent-meta-backup-loses-writes.md).

**Tests.** `TestOldFoldersStopThoughMostStoresAreAsOldAndTheRestAreDown`.

**Cost.** None beyond that of the marks.

**What remains.** Whole machines that go back, identities included, are noticed only by a gateway that has kept running, or by the stores, which are [told of each change before its client](recent-meta-backup-loses-writes.md) if they answer.

**Review.** The reproduction passes, and its test mutes the gateway, so that it rests on the marks. [The marks were reviewed together](recent-meta-backup-loses-writes.md).
