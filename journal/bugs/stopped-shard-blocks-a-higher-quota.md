# No quota could be raised while a shard was down

**Found by** an outside test of rules, links and the trash.

**How it showed.** The request got 503 and stored nothing, so a full bucket stayed shut on its running shards. Rules in the same request were dropped too.

**Cause.** Before it stored a trash or a quota, the gateway asked every shard whether it had reached version 9.

**Fix.** From version 10 on it does not ask, as a shard then adopts the cluster's version before any other command.

**Tests.** `TestAQuotaIsRaisedWhileAShardIsDown`.
