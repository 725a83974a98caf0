# `?repack` said "untouched" after a swap whose answer was lost

**Found by** a tester, by reading.

**How it showed.** In the simulation a swap committed, its answer was lost, and its range was overwritten before the repeat. The repack was refused, as if it had changed nothing.

**Cause.** A shard knows a repeated swap by its chunk, which the overwrite had taken out. The repacker believed the refusal.

**Fix.** A repack that is refused after a swap went unanswered ends in 503, which leaves open whether anything changed. A first version planned the rest anew instead, and two seeds of the simulation failed: a change that should refuse the repack ended in 200.

**Tests.** `TestARepackWhoseAnswerWasLostIsNotCalledUntouched`.

**Cost.** Some repacks that were in fact untouched get 503 in place of 409.
