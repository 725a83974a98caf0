# `quarry append --retry-for 1h` was refused

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** The flag is documented as the limit on an outage of any length, but the command ended at once with an error.

**Cause.** The value also went to the client, which repeats one request for nine minutes at most.

**Fix.** The client gets at most eight minutes. The shipper, which outlasts longer outages, keeps the whole value.

**Tests.** `TestAppendTakesALongLimitOnOutages`.

**Cost.** None.

**Review.** Its test fails without the fix. Reading the fix found nothing.

## Other commands

A test of `tail -f` through a long outage got "RetryFor and twice StallTimeout exceed 9m0s", which does not tell a user of the command line what to write.
The error and the manual now give the longest time, 8m30s. The script `mistakes.txtar` checks both sides of it. The limit stays, as a follower shares its client's with writes.
