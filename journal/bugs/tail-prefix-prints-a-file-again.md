# `tail -F` printed a file again

**Found by** an outside test of logs and the Go client.

**How it showed.** After an empty `PATCH` or a truncation to the same size, it printed the whole file. So it did with a file that its first listing had missed during a rename.

**Cause.** Each overwrite and truncation raised the rewrite version, even if it changed no byte. And any file that was not in the first listing counted as new.

**Fix.** From version 10 of the cluster on, such a change keeps the rewrite version. The first listing is made twice.

**Rejected.** Comparing the bytes in the client, which would also cover a `PATCH` at the end and a copy onto itself. It would drop the lines of a log that is emptied and then gets the same lines again.

**Tests.** `TestAChangeOfNoByteHasNoFileFollowedAgain`, `TestAFileThatTheFirstListingMissesIsNotFollowedFromItsStart`.
