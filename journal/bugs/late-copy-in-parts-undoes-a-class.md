# An abandoned copy of an object onto itself undid a later change of its class

**Found by** [a review of the first fixes](../bugs-found-by-review.md#the-first-fixes-read-afresh-and-against-each-other).

**How it showed.** An independent review gave up the completion of such a copy in parts, and then set the tier. The completion arrived late, and set it back.

**Cause.** A completion counted as new content, which yields only to later writes. But this one changes only the class and the metadata, like the copy in one request, which yields to later changes of those too.

**Fix.** Its `Freeze` says so, and the file's shard judges it by the same rule, whether the file has other links or not.

**Tests.** `TestAnAbandonedCopyOntoItselfInPartsUndoesNoLaterClass`.

**Cost.** One more field in the protocol.
