# Links from other buckets moved bytes past a quota

**Found by** two outside tests of rules and quotas.

**How it showed.** Truncations to nothing through a link added 500 KB to the trash of a full bucket with a quota of 1 KB. And a rename of a file's oldest link, within its bucket, charged the file to a third.

**Cause.** Only a put of some bytes was checked against the bucket of the trash. A renamed link went to the end of the list, whose first is charged.

**Fix.** Any put or truncation that sends another bucket's file to a full bucket's trash gets 507. A guest that is renamed within its bucket keeps its place.

**Tests.** `TestAGuestMovesNoBytesIntoAnotherQuota`.
