# `restore --prefix` makes files permanent

**Found by** reading the code of imports.

**How it showed.** A link was restored into a new cluster without the bucket whose rule had given the file its expiry. It never expired.

**Cause.** A file whose rule is gone is permanent, and a missing bucket has no rules.

**Fix.** In another cluster, a restore also makes the buckets whose rules or trash count for its files. In the backup's own cluster it does not, as somebody has then deleted them.

**Cost.** Such a restore can leave an empty bucket, and says so.

**Test.** `TestCopiesHaveAllThatDecidesTheirFilesLives`.
