# `Pragma: no-cache` was kept as `Cache-Control`

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A file came back with a header that its put did not have.

**Cause.** net/http's parser makes the one from the other.

**Fix.** The server removes a `Cache-Control` that was not in the head's own bytes, on both APIs.

**Tests.** `TestPragmaIsNotKeptAsCacheControl`.

**Cost.** None.
