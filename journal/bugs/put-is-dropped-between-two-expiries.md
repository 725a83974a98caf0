# A whole put is dropped between two changes of the expiry (open)

**Found by** a tester of the last fix, on real processes. It is older than that fix.

**How it shows.** One `?expiry` comes before an acknowledged put, and another after it. A whole put behind that one, whose client has left, then gets 503 and is dropped, without any fault. It was never acknowledged.

**Cause.** The same as that of [the expiring pipeline](pipeline-loses-its-tail-and-a-later-expiry.md), under which the README lists it.

**Fix.** None was tried.

**Tests.** It has none of its own.
