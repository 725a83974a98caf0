# A token whose first try got 503 renamed a second source

**Found by** a tester of [the fix before](rename-token-forgets-its-round.md), on real processes.

**How it showed.** A rename got 503, and succeeded eight minutes later. After seven more its token renamed another source, and the true repeat was refused.

**Cause.** A success was noted only after a refusal. Otherwise the token's binding dated from the first try, and was forgotten before the success's receipt.

**Fix.** Every success is noted before it is acknowledged (`Service.RenameTo`).

**Tests.** `TestATokenWhoseFirstTryFailedStaysWithItsSource`, `TestARenameWhoseSuccessCannotBeNotedIsUncertain`. The tester's run on real processes was not repeated.

**Cost.** One more commit for each S3 rename with a token. If that commit fails, the rename gets 503 although it was made, and its repeat succeeds.

**Review.** A tester got right answers on real processes, after a 503 and 15 minutes. But ccc43f8 passed that run too, so only the test shows the fix.
