# A gateway with a fast clock answered 401 to valid keys and shared URLs

**Found by** an outside test of gateways' clocks.

**How it showed.** Two hours ahead, it refused a key and a URL that it had just issued for an hour.

**Cause.** Access ended by the later of its own clock and the shards', as the latter lag after the machine has slept.

**Fix.** Only the shards' time ends access. If the wall clock has leapt since their last answer, and past the expiry, the gateway asks a shard, and answers 503 if it cannot.

**Tests.** `TestAGatewaysOwnClockEndsNoKey`.

**Cost.** Two readings of the clock for a key that expires.
