# Without the root group, listings of a due file stopped other buckets

**Found by** an outside test of the core.

**How it showed.** The root group was down, and 32 clients listed a bucket with a file that was due by a rule. Listings and uploads in parts got 503 in a bucket without rules. 2bcc5d75 served them.

**Cause.** Since [a rule needs the root group's confirmation](stopped-shard-expires-files-by-the-old-rule.md), each such listing asked that group for ten seconds. It kept its share of the limit on listings meanwhile, for which others wait five.

**Fix.** A listing stops asking once the root group has been silent for longer than any election, which is four seconds. From then on it fails at once.

The first fix did so for every request. Appends whose clients had left were then dropped if their shard came back just before the root group.

**Cost.** Such a listing gets its 503 sooner, and until the gateway's first heartbeat after the root group's return.

**Tests.** `TestListingsOfADueFileHoldUpNoOtherBucketWithoutTheRootGroup`, `TestAnAppendToADueFileWaitsForTheRootGroupsReturn`.
