# One bucket's admin could take all of the cluster's rules

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** After it had set 1,000 rules, no other bucket could have one.

**Cause.** The only limit was that of all buckets together.

**Fix.** Beyond the 1,000 there are 256 for buckets that have at most four. One key, with its 16 buckets, can take 64 of them. A first fix gave such a key
at most 500 rules; that took away what a bucket is promised, and `TestUnreadAnswersWithRulesAreCharged` failed.

**Tests.** `TestOneBucketLeavesRulesForOthers`.

**Cost.** The rules can be a quarter longer.
