# A follower that hung up made its shard count as down

**Found by** the review of 0742b95.

**How it showed.** Four seconds after a client had left a `?follow`, a quiet gateway took the shard for down. A long write to
a renamed file of that shard was then received whole, and refused with 503.

**Cause.** `Client.callAfter` counted an attempt as missed when only its own caller had left, and `IsDown` measured from that
miss to the present, although nobody had asked again.

**Fix.** An attempt whose caller has left does not count against a shard. A shard is down only if attempts have gone on
failing for four seconds, so one real failure followed by silence does not do it either.

**Tests.** `TestAFollowerThatLeavesDoesNotMakeItsShardCountAsDown` in `gateway/files`.

**Cost.** A shard that hangs counts as down up to one attempt (1.5 s) later.
