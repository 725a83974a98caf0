# A store's answer to fsck ended the gateway

**Found by** the review of 0742b95.

**How it showed.** A store listed a copy without an id, and the gateway panicked. A store that never sent an empty page kept fsck going for ever. A store's report could hold
metadata groups, which counted as a meta node's, or a NaN, which broke the status's JSON.

**Cause.** Only requests were checked, never answers.

**Fix.** Every answer but those of the meta nodes' own calls passes its schema and a bound on its size and its lists before it is decoded (policy/answers.go).
A page of copies must have ids that rise. Fsck stops counting a store's orphans at 262,144. A report that does not fit its node's role, or has impossible numbers, counts as none.

**Tests.** `TestAStoresListOfCopiesEndsNoGateway`, `TestNonsenseEndsNoNodeAsAnAnswer`, `TestAStoreCannotKeepFsckListingForEver`, `TestAStoresReportThatCannotBeTrueCountsAsNone`.

**Cost.** One small allocation, and a pass over the fields, for each answer of a store. Fsck's count of orphans is a lower bound for a store that has more than that.

**Review.** An independent review compared the bounds with the longest honest answers: a page of 65,536 copies, a read of 16 MiB, the ids of 2,000 keys, and a meta node's report on 256 shards. All fit. A full store reports zero room, not less, so its report counts.
