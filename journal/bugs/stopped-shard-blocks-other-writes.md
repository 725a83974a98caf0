# Writes that waited for a stopped shard held up writes to the others

**Found by** the review of 0742b95.

**How it showed.** While clients went on writing to a stopped shard, the same key's appends to sound shards waited for
seconds or got 429.

**Cause.** Each such write kept its part of `small_writes` and of the memory for bodies, which all shards share, for ten
seconds or more.

**Fix.** Writes for shards that are down count against a small limit of their own, `stranded_writes`, also behind a redirect.
A few still wait and may outlast the outage; the others get 503 at once. In a batch, the appends for such a shard get 503 at
once, and the rest go on.

**Tests.** `TestWritesToAStoppedShardDoNotHoldUpTheOtherShards` in `gateway/files`.

**Cost.** Some writes that would have outlasted an outage of over four seconds now get 503.

**What remains.** Writes that arrive in the first four seconds of an outage, while it may still be an election, keep their
places until they time out.
