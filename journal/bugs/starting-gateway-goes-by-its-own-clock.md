# A gateway that started with a slow clock obeyed expired presigned URLs

**Found by** an outside test of gateways' clocks.

**How it showed.** With a clock a day behind, an expired presigned `PUT` got 200 in 5 of 5 starts, and lines went to yesterday's file.

**Cause.** Until a shard had answered, the cluster's time was the gateway's own.

**Fix.** Whatever judges an expiry, makes a key that has one, or ingests lines first asks a shard, and gets 503 after five seconds. No URL is shared until then.

**Tests.** `TestAGatewayThatHasHeardNoTimeJudgesNoExpiry`.

**Cost.** A wait of one commit after a start.
