# `?since` missed lines that were written while a shard doubted the time

**Found by** an outside test with a paused virtual machine.

**How it showed.** One meta node was down, and another had lost 15 s. Five appends were acknowledged, and neither `?since` nor `grep --since` gave any of them.

**Cause.** In a doubt the log's time is the earlier bound. A file kept the doubt for its expiry, but its bytes were dated by that bound alone.

**Fix.** From version 12 such bytes get both bounds, as a wide run of times. A listing has the doubt of a file's last write, so a search does not pass over it.

**Tests.** `TestAPeriodHasTheBytesThatWereWrittenWhileTheTimeWasInDoubt`.

**Cost.** Such an append takes the slower way of an overwrite, and its bytes come in each period that the doubt touches. `Quarry-Named-At` and a new shared URL still go by the earlier bound.
