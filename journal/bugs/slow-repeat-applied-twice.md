# A repeat with a slow body was applied a second time

**How it showed.** An append was repeated at once under its key, and its body took 16 minutes. The file then had it twice.

**Cause.** The receipt was looked up only when the whole body was in, and by then it was gone.

**Fix.** While a body arrives, the gateway looks for its receipt every 30 s, in the name's shard and in those that the name leads or has led to
(`files/renewal.go`). If it finds one, it keeps it, and compares the fingerprint when the body is in. If there is none, that renews the
request's [term](frozen-gateway-replays-old-writes.md). So a first attempt that commits meanwhile is found too, and a gateway that could not look for too long is refused by the shard.

**Tests.** `TestASlowRepeatIsAppliedOnce`, `TestASlowEncodedAppendIsStoredOnce`.

**Cost.** One small commit every 30 s for each slow write with a key, and a new command in the protocol. A batch shows its keys only when it is whole, too late to look
for them. So its appends that have a key get 503 if it takes over 115 s, which for the longest batch means a link slower than 36 KB/s.
