# A rename that its shard's outage has caught blocks names in running shards

**Found by** a tester, by reading. It is open.

**How it showed.** In the simulation the shard of a renamed file stopped just before it would decide the rename. A minute later, reads and appends of the destination still failed,
and so did those of a second name of the file that was to be replaced. Both names and that file were in running shards, whose files guarantees.md says are served as usual.

**Cause.** A rename is a two-phase commit (`catalog/transaction.go`). The destination is locked and the replaced file is frozen until the deciding shard says how it ended.

**Why it is not fixed.** No code was tried, as no right answer can be given. Compare two histories:

1. The shard stops just before it commits the rename.
2. It stops just after, and its gateway acknowledges the rename and dies before it tidies up.

The running shards hold the same in both. In the second, the old file under the destination is a stale read, and an append to it is lost. In the first, the new file is wrong, and its layout is in the stopped shard anyway.
Under the replaced file's other names the bytes are the same in both, but the version and the number of names are not, and every answer has the version.
To decide in the destination's shard would only move the doubt to the source's name.

That argument holds while one of the shards concerned decides. If a majority of shards kept the decision, the running ones could abort without the stopped one.
That is another commit protocol, in which each rename commits in more shards and stops when most of those do. It was not built.

No other protocol keeps the promise either. It would have the source's shard answer while all other groups are silent, and the replaced file's shard likewise. Neither can tell a stopped group from one
that is cut off. So both would answer when they are parted, and whichever message was the last that one needed from the other, its loss has them disagree: the file is then under both names, or under none.
A vote among three groups would bear the outage of any one. But two failed meta nodes stop several groups as a rule, and each rename would freeze its source and take two more rounds of commits.

**Tests.** `TestARenameThatItsShardsOutageCaughtHoldsUpNoOtherShard`, which is expected to fail.
