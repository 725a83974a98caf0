# A stopping gateway cut the lines behind a match

**Found by** an outside test of searches.

**How it showed.** `grep -A 10000` lacked thousands of lines after a SIGTERM, and exited with 0.

**Cause.** A cursor within a match's context did not say that lines were owed. A failed read of a long line there also passed for its end.

**Fix.** The cursor says where the owed lines end, and the next answer sends them first. `within_context` tells a client at its limit to ask once more. Each failed read now counts.

**Tests.** `TestAContextThatIsCutGoesOnFromItsCursor` and `TestASearchAtItsLimitFetchesTheRestOfACutContext`.
