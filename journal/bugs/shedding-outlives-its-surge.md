# A gateway went on refusing a rate that it had served before a surge

**Found by** an outside test of limits.

**How it showed.** Where the round trip grows with the traffic, 23 % of 18,000 appends a second were refused for a minute after a surge of five seconds.

**Cause.** The shedder lowered its limit whenever writes took over 1.5 times the latency of the lull before. So it settled at the rate which had that latency, and never lifted.

**Fix.** The limit rises whenever that serves more, and is lifted for a trial when few are refused. See [the design](../overload.md), which has the cost too.

**Tests.** `TestARateThatWasServedIsServedAgainAfterASurge`, `TestNoSurgeOutlastsItsCause`.
