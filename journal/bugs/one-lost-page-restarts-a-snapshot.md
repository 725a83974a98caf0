# One failed page made a snapshot start over

**Found by** the review of 0742b95, which expected it at a large size and listed it as [a suspicion](../suspicions.md).

**How it showed.** With one failed call in each transfer, a follower that needed a snapshot never caught up. At gigabytes for each shard, a connection that breaks now and then does that.

**Cause.** The sender gave up at any error, and the follower refused a page that it had stored already.

**Fix.** A failed page is sent once more, unless it is the first. The follower acknowledges a repeat without storing it.

**Tests.** `TestASnapshotGoesOnAfterALostPage`, `TestASnapshotGoesOnAfterALostReceipt`.

**Cost.** A follower that falls silent in mid-transfer keeps one of the four turns to send for 20 s instead of 10.

**What remains.** A transfer still starts over if one page fails twice in a row, or the leader changes: the new leader's state is of another moment, and cannot complete the old one's pages.
That costs time while the faults go on, and no promise.
