# `?repack` of a long file gets 503 if it is deleted, or its expiry keeps changing (open)

**Found by** a tester of [the fix for hot spots](forced-repack-of-a-patched-file-gets-503.md), on real processes. It is older than that fix.

**How it shows.** After the first swap of a file of 200 MiB, one `DELETE`, or `?expiry` 20 times a second, ends the request with 503. Only 200 and 409 are documented.

**Cause.** Once a swap has committed, 409 would say untruly that nothing has changed. So the repack tries 16 times more, and gives up.

**Fix.** None was tried. No data is lost, and the answer says truly that only a part was repacked. A deleted file could get 409, but the look at it does not tell that from one that is being rewritten.
A swap must not pass a change of the expiry, so no plan avoids that one.

**Tests.** `TestARepackOfALongFileEndsWhenItsFileIsDeleted` and `TestARepackOfALongFileOutlastsChangesOfItsExpiry` are expected to fail.
