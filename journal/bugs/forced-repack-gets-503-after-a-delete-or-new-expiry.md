# `?repack` of a long file got 503 if it was deleted, or its expiry kept changing

**Found by** a tester of [the fix for hot spots](forced-repack-of-a-patched-file-gets-503.md), on real processes. It is older than that fix.

**How it showed.** After the first swap of a file of 200 MiB, one `DELETE`, or `?expiry` 20 times a second, ended the request with 503. So did overwrites in ever new places. Only 200 and 409 are documented.

**Cause.** Once a swap has committed, 409 would say untruly that nothing has changed. So the repack tried the same window 16 times more, and gave up.

**Fix.** After its first swap a repack gets past each kind of refusal. A deleted file ends it with 409. A swap that was refused for the expiry, the horizon or the links is proposed again with a new digest and the
chunks that it has written, so a change must now fall within one round trip to refuse it. An overwrite narrows the window, down to four extents, and those are then left to the background, where the overwrite has queued the file.

**Tests.** `TestARepackOfALongFileEndsWhenItsFileIsDeleted`, `TestARepackOfALongFileOutlastsChangesOfItsExpiry` and `TestARepackOfALongFileOutlastsOverwritesInEverNewPlaces`.

**Cost.** The answer is still 503 if the tier changes during 16 tries in a row, or the expiry within 256 round trips in a row. A swap must not pass either.
