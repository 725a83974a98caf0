# A backup keeps files that a shorter rule has ended

**Found by** the random test of the feed.

**How it showed.** After a rule was shortened with `existing`, a reader of the feed kept files that had expired since. `restore --to` would bring them.

**Cause.** The feed learns of expired files from the queue of expiries, which has the old times until the shard has gone through its files.

**Fix.** The feed is stale for as long as that takes, so each round takes a census.

**Cost.** Those rounds look at every file. It needs version 10 of the cluster.

**Test.** `TestAReaderOfTheFeedLosesAFileThatAShortenedRuleHasEnded`.
