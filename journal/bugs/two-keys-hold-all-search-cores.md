# Two keys with a slow pattern stopped all other searches

**Found by** an outside test of the limits.

**How it showed.** A third key's search of six bytes took 57 s. It now takes 0.01 s.

**Cause.** A core was given up only between reads of a MiB, and the wait for one had no end.

**Fix.** The matcher counts its steps, also within a line, and lets the search look at the clock. A core is given up after 5 ms, and a wait ends after five seconds with 429.

**Tests.** `TestSlowMatchingIsPacedWithinALineAndCanBeStopped` and `TestNothingIsCompiledOrMatchedWithoutACore`.

**Cost.** [The design](../complete-searches.md) has the figures.
