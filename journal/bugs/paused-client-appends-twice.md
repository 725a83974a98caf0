# A paused client repeated a write under a forgotten key

**Found by** the review of 0742b95.

**How it showed.** Ten runs of `quarry append` were stopped for a quarter of an hour with their requests under way. Five stored their line twice, and exited with 0.

**Cause.** `RetryFor` counted from the moment that the first failure was noticed, by the monotonic clock, and was not looked at again after a pause.

**Fix.** Each write remembers when its first unanswered attempt had been sent whole, which is the earliest that a receipt can date from. If that is nine minutes ago by
either clock, it is not repeated, and ends in `ErrUnknownOutcome`. The check is made before each attempt, and again once it has a connection, which covers the
transport's own repeats. A client that stands still after that loses the connection, since a gateway closes a silent one. An upload that never left whole cannot
have landed, and is repeated at any age.

**Tests.** `TestAClientThatStoodStillRepeatsNothingUnderAForgottenKey`, `TestAnUploadThatNeverLeftWholeIsRepeatedAtAnyAge`.

**Cost.** One reading of the clock for each request.

**Review.** Its first test fails without the fix. A success is also distrusted if it comes over ten minutes after the first unanswered attempt at a small write or a batch.
That had no test, and now has `TestASuccessThatComesAfterTheKeysLifetimeIsNotTrusted`, which fails without the check.
