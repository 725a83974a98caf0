# `quarry fsck` waited without end for a frozen gateway

**Found by** the review of 0742b95.

**How it showed.** Half of all runs hung while one of two gateways was paused. `File.Repack` did the same, and so did a quiet follower with one gateway.

**Cause.** Where an answer may rightly take long, the client's watchdog was switched off.

**Fix.** Such a wait now lasts as long as the gateway answers probes. With several gateways a frozen one is left within seconds; with one, after twice `StallTimeout`.

**Tests.** `TestFsckLeavesAFrozenGateway`, `TestALongWaitLastsAsLongAsItsGatewayAnswersProbes`.

**Cost.** A probe every few seconds during such a wait.

**Review.** Its tests fail without the fix, and the reproduction passes. Reading the fix found nothing.
