# Messages for a stopped shard blocked a shard's whole outbox

**Found by** [an earlier review](../bugs-found-by-review.md), which left it. The review of 0742b95 reproduced it.

**How it showed.** Once 1,024 messages waited for a stopped shard, their sender delivered none to anybody, and unrelated
slabs were no longer deleted.

**Cause.** The reclaimer always got the oldest 1,024 messages. The list of stalled transactions had the same fault, and 16
that waited for a stopped shard used up the time of a whole pass.

**Fix.** The outbox is sorted by the shard that a message is for, and each such shard gets an equal share of a page. Stalled
transactions have a cursor, and those of a page are finished side by side.

**Tests.** `TestMessagesForAStoppedShardHoldUpNoOtherSlab` in `maintenance/reclaim`.

**Cost.** The ids of messages have changed (data format 7), and the query has two more fields (protocol 3).
