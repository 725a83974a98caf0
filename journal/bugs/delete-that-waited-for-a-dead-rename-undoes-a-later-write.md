# A delete that waited for a lock destroyed a later write

**Found by** an outside test of the order of requests.

**How it showed.** A gateway died in a rename. A client behind an HTTP proxy gave up its delete of the locked name after 1.2 s, and appended. The delete then removed 41 of 48 such appends.

**Cause.** A request counted as stalled only if one step took a second, and each poll of the lock was a step.

**Fix.** `Term.overstayed` goes by all of a request's time since its last byte ([the design](../one-age-for-a-request.md)). That also covers the last objects of a long `DeleteObjects`, and waits for a turn.

**Tests.** `TestAWriteThatHasWaitedForALockUndoesNoLaterAppend`, `TestShortStepsDoNotKeepARequestYoung`.

**Cost.** A client that does wait for over a second gets 503 if a later write has reached the name, and repeats its request. Appends pay nothing.
