# A write without a key waited for its name's previous shard

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** For 15 minutes after a name had led to a file of a stopped shard, every write to that name got 503.

**Cause.** The gateway asked that shard for the write's receipt, even if it had made up the key itself.

**Fix.** It asks only if the write has an idempotency key, or an earlier attempt of its own got no answer. Those writes must
still wait, or a repeat could take effect twice.

**Tests.** `TestAWriteWithoutAKeyDoesNotWaitForItsNamesPreviousShard` in `gateway/files`.

**Cost.** None.

**Review.** An independent review followed every way in which a commit can be sent twice: repeats, rounds, awaited proposals and
detours. Each marks the write as uncertain, so it still asks the previous shards. No write was found that could be applied twice.
