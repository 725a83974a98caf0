# An idle group started from a backup, and made the right folders unusable

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** An independent review started six meta nodes in turn on a backup of ten seconds. The first three held a shard that the stores knew no change of. It took writes, which were lost when the right folders came back.

**Cause.** A group of which no replica answered counted as current, and nothing told the three nodes that their own folders were old.

**Fix.** The marks in the meta nodes' identities, as in [recent-meta-backup-loses-writes](recent-meta-backup-loses-writes.md). They see every entry, also the renewals of leases that the stores are not told of. And while any group lacks what too many of its replicas have marked, no group starts on restarted replicas (`meta.hasForgotten`).

**Tests.** `TestAnIdleGroupDoesNotStartFromItsBackup`.

**Cost.** Groups wait for one that has an old folder and too few other replicas up.

**What remains.** Whole machines that go back, identities included, are noticed only by a gateway that has kept running, or by the stores as before. A group whose folders really lack nothing starts, and its running folders are then its newest.

**Review.** The reproduction passes, and its test mutes the gateway, so that it rests on the marks. [The marks were reviewed together](recent-meta-backup-loses-writes.md).
