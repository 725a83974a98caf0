# One bucket's admin could take all of the cluster's rules

**How it showed.** After it had set 1,000 rules, no other bucket could have one.

**Cause.** The only limit was that of all buckets together.

**Fix.** A key that is limited to some buckets must leave as many rules free as those have. It can always lessen them.

**Tests.** `TestAKeyForSomeBucketsLeavesRulesForOthers`.

**Cost.** Such a key gets at most 500 rules. One field in the protocol.
