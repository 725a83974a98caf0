# A delete that waited for its audit line destroyed a later write

**Found by** an outside test of the order of requests.

**How it showed.** With one of three stores paused for 3 s, a delete that was given up behind a proxy removed an append that was acknowledged 0.7 s afterwards.

**Cause.** The wait for the line noted progress every half second.

**Fix.** It is one wait now, and counts towards [the request's age](../one-age-for-a-request.md). Only a repair still waits in steps, or no recovery could be made with the trail on.

**Tests.** `TestADeleteThatHasWaitedForItsLineUndoesNoLaterWrite`.

**Cost.** As for [the wait for a lock](delete-that-waited-for-a-dead-rename-undoes-a-later-write.md).
