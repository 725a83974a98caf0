# `tail -F` repeats lines that have not changed

**Found by** an outside test of logs and the Go client.

**How it shows.** It prints a whole file again after a `PATCH` at its end, or after a copy onto itself in parts.

**Cause.** The first raises the rewrite version. The second gives the file a new id.

**Still open.** No fix has been built. Comparing the bytes in the client [was rejected](tail-prefix-prints-a-file-again.md). Left to try: keeping the rewrite version for an overwrite that begins at the end.

**Tests.** `TestAPatchAtTheEndHasNoLineFollowedAgain` and `TestACopyOntoItselfInPartsHasNoLineFollowedAgain` are expected to fail.
