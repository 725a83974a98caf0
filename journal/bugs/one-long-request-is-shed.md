# One long request was shed from a light load

**Found by** CI, on a starved machine.

**How it showed.** An ingest of 7 MiB got 503 `overloaded`. The gateway's log named `small_writes`, and one request.

**Cause,** by reading. It counts as 7,000 writes, so a few like it are a surge, and the short requests of other tests made up the 32 that a refusal takes.

**Fix.** A request is refused only if its key has eight times as many writes under way, or has lately asked for them.

**Tests.** `TestAFewClientsOfLongRequestsAreNotRefusedBesideManyShortOnes`.

**Cost.** None measured.
