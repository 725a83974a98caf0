# A write without a key waited for its name's previous shard

**How it showed.** For 15 minutes after a name had led to a file of a stopped shard, every write to that name got 503.

**Cause.** The gateway asked that shard for the write's receipt, even if it had made up the key itself.

**Fix.** It asks only if the write has an idempotency key, or an earlier attempt of its own got no answer. Those writes must
still wait, or a repeat could take effect twice.

**Tests.** `TestAWriteWithoutAKeyDoesNotWaitForItsNamesPreviousShard` in `gateway/files`.

**Cost.** None.
