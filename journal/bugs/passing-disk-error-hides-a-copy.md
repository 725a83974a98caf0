# Passing disk error hides a copy

**Found by** a review of 2bcc5d75, by reading.

**How it showed.** While `stat` of a copy failed with `EIO`, its store said for certain that it had no such copy. If that was the last one, and unlisted, the bytes were called lost.

**Cause.** A file that cannot be described counts as absent, so that repair replaces it. The question that precedes a verdict of loss went by the same index.

**Fix.** The index remembers such files, and the store gives no certain answer about their slabs until a recount can describe them or finds them gone. Repair still replaces them.

**Test.** `TestAStoreDoesNotRuleOutACopyThatItCannotDescribe`.
