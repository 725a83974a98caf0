# `tail -F` still counted a renamed file as left out

**Found by** reading the Go client.

**How it showed.** A file was renamed from `log.gz` to `log`, followed, and rewritten. No warning came. A stream of it that ended in an outage would not have been begun again.

**Cause.** The mark that it was left out was never cleared.

**Fix.** A stream that begins clears it.

**Tests.** `TestAFileThatWasLeftOutUnderAnotherNameIsFollowedLikeAnyOther`.
