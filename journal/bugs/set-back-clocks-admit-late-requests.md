# After the clocks were set back, late requests undid newer writes (partly open)

**How it showed.** Most of a shard's clocks were set back by an hour. For that hour, a put that had lain in a paused gateway, and whose sender had left, replaced a later one.

**Cause.** A shard's time never falls, so it stood still, and all requests seemed simultaneous.

**Fix.** A gateway that hears one time for half a second knows that it stands still. A request that has then waited for over a second, and whose sender has left, yields to every write of its name since the time stopped.

**Tests.** `TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack`.

**Cost.** Such a request is also dropped if that write came before it. It was never acknowledged.

**What remains.** This check is the gateway's own, so a pause just after it is not covered, nor one that begins before the gateway has heard that
(`TestAnAbandonedRequestUndoesNothingJustAsTheClocksAreSetBack`, expected to fail). Nor are commands to the root group.
All of it takes a majority of clocks that was wrong, which the guarantees exclude. A whole fix has not been tried. The shard would have to judge: while its stamps are behind its time,
it would number its writes, and take a change of a name written since then only with a number that a sender who is still there has fetched.

**Review.** The fix caused a new loss, with right clocks. It took any two equal times for a standstill, but commands of one log entry share their time. A whole upload that then waited for a second,
and whose sender had left as ffmpeg does, was dropped in favour of an earlier one. Now the time must stay for half a second (`TestOneTimeHeardTwiceShedsNoWrite`).
