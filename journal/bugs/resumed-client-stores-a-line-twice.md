# After a long pause of its virtual machine, `quarry append` stored a line twice and exited with 0

**Found by** an outside test of clients' clocks.

**How it showed.** The client was paused for 16 minutes before an answer arrived. It repeated the append after the receipt had gone, and said nothing.

**Cause.** It aged a write in doubt by its own two clocks, and both had stood still.

**Fix.** The client's clock also counts the time by which a gateway's `Date` has moved on further. So the repeat's own answer shows the pause, and the write ends in `ErrUnknownOutcome`, as after any other.
That needs an earlier answer of the same gateway.

**Tests.** `TestARepeatAfterAPauseOfTheMachineIsNamed`.

**Cost.** One date is parsed for each answer. If a gateway's clock is set ahead by ten minutes, a write that is in doubt just then is reported as unknown.
