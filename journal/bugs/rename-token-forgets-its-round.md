# A token that had once been refused renamed a second source

**Found by** a tester of [the fix for reused tokens](reused-client-token-renames-again.md), on real processes.

**How it showed.** A rename was refused, and succeeded eight minutes later. After seven more its token renamed another source.

**Cause.** The token's binding was found by way of the refusal's receipt, which had expired.

**Fix.** A success after a refusal is noted, and looked for first.

**Tests.** `TestATokenThatWasOnceRefusedStaysWithItsSource`.

**Cost.** One more commit for each rename with an id.
