# A full disk or bucket could not always be pruned, and S3 took no long base

**Found by** an outside test of backups, on real processes, and a review of the manual's limits.

**How it showed.** With two backups in one folder, a prune needed more room than the reserve had. A bucket had no reserve, and took no base of over 5 GiB, or about 125 million files.

**Cause.** The reserve was as large as all indexes, but a prune writes a whole base for each fork, and a base may compress worse. Each object went in one request.

**Fix.** The reserve is the most that the forks at any mark add up to, and a quarter more. A bucket has one too, in several objects. An object of over 1 GiB goes in parts. A prune also uses the reserve if its temporary folder is full, and deletes the parts of indexes that killed programs have left.

**Tests.** `TestAFullBucketCanBePrunedHoweverItsHistoryForks`, `TestALongObjectGoesInParts`, `TestAPruneDeletesWhatKilledProgramsHaveLeft`. No prune of 300 million files was run.

**Cost.** A backup in S3 stores 1.25 times its indexes more for each fork, sends that again after each prune, and lists the reserve for each index. A bucket that is over its quota by more than the reserve still needs room from its owner.
