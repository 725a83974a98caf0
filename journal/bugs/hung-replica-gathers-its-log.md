# Hung replica gathers its log

**Found by** a review of 2bcc5d75, by reading.

**How it showed.** A meta node whose database hung, while its log still worked, took every entry that its leaders sent. It kept them all in memory, without a bound.

**Cause.** A replica stopped listening only when its log was behind, and not when its applier was.

**Fix.** It also stops once committed entries have waited for 30 s with none applied, which is when the status names it. It then counts for no quorum, so the death of a second node stops the group. When the disk returns, it catches up like a node that was down.

**Test.** `TestAReplicaWhoseStoreHangsStopsGatheringEntries`.
