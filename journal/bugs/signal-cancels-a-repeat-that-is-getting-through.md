# After a signal, `quarry append` gave up a repeat that was getting through

**Found by** a tester of [the fix for its 25 seconds](signal-outlasts-its-25-seconds-while-stores-hang.md), on real processes. That fix had caused it.

**How it showed.** At 800 kbit/s, one attempt failed, and SIGTERM came. The repeat was cancelled 24 s later, and nearly 4 MB were named as not stored. ccc43f8 stored them in 38 s.

**Cause.** That fix cancelled repeats by the clock, even while bytes were leaving.

**Fix.** It was replaced with the tester's own: the watchdog only stops granting more time to an attempt that shows no progress.

**Tests.** `TestAHurriedShipperEndsNoAttemptThatMakesProgress` guards the new rule. Only the tester's script shows the old failure, which needs a shaped link. Both testers' scripts pass.

**Cost.** One more field of `client.Shipper`.
