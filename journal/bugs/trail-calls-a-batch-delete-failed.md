# A key could delete an object and have the trail say that it failed

**Found by** an outside test of keys and the audit trail.

**How it showed.** One `DeleteObjects` named an object once plainly, and 300 times with a wrong ETag. The trail had a 412, and no success.

**Cause.** An item's outcome closed all open lines of its name.

**Fix.** Each line is held under the number of its item, in batches of imports too.

**Tests.** `TestEachItemOfABatchHasItsOwnOutcome`, `TestTheTrailTellsWhatHappened`.

**Cost.** None.
