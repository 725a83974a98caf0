# `tail -F` repeated lines that had not changed

**Found by** an outside test of logs and the Go client.

**How it showed.** It printed a whole file again after a `PATCH` at its end, or after a copy onto itself in parts.

**Cause.** The first raised the rewrite version. The second gave the file a new id.

**Fix.** From version 10 of the cluster on, an overwrite that begins at the end keeps the rewrite version. A whole copy onto itself only relabels the file, as it already did if that had links, and as a copy in one request does.

**Rejected.** [Comparing the bytes in the client](tail-prefix-prints-a-file-again.md).

**Tests.** `TestAPatchAtTheEndHasNoLineFollowedAgain`, `TestACopyOntoItselfInPartsHasNoLineFollowedAgain`.
