# After the clocks were set back, late requests undid newer writes

**How it showed.** Most of a shard's clocks were set back by an hour. For that hour, a put that had lain in a paused gateway, and whose sender had left, replaced a later one.

**Cause.** A shard's time never falls, so it stood still, and all requests seemed simultaneous.

**Fix.** A gateway that hears the same time twice knows that it stands still. A request that has then waited for over a second, and whose sender has left, yields to every write of its name since the time stopped.

**Tests.** `TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack`.

**Cost.** Such a request is also dropped if that write came before it. It was never acknowledged.

**What remains.** This check is the gateway's own, so a pause just after it is not covered, nor one that begins before the gateway has heard the time twice. Nor are commands to the root group.
All of it takes a majority of clocks that was wrong, which the guarantees exclude.
