# A token whose first try got 503 renames a second source (open)

**Found by** a tester of [the fix before](rename-token-forgets-its-round.md), on real processes.

**How it showed.** A rename got 503, and succeeded eight minutes later. After seven more its token renamed another source, and the true repeat was refused.

**Cause.** A success is noted only after a refusal. Otherwise the token's binding dates from the first try, and is forgotten before the success's receipt.

**Fix.** None yet. **Left to try:** note every success, for one more commit.

**Tests.** It is listed under [reused-client-token-renames-again](reused-client-token-renames-again.md). `TestATokenWhoseFirstTryFailedStaysWithItsSource` is expected to fail.

**Cost.** None.
