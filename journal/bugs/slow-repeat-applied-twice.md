# A repeat with a slow body was applied a second time

**Found by** the review of 0742b95.

**How it showed.** An append was repeated at once under its key, and its body took 16 minutes. The file then had it twice.

**Cause.** The receipt was looked up only when the whole body was in, and by then it was gone.

**Fix.** While a body arrives, the gateway looks for its receipt every 30 s, in the name's shard and in those that the name leads or has led to
(`files/renewal.go`). If it finds one, it keeps it, and compares the fingerprint when the body is in. If there is none, that renews the
request's [term](frozen-gateway-replays-old-writes.md). So a first attempt that commits meanwhile is found too, and a gateway that could not look for too long is refused by the shard.

**Tests.** `TestASlowRepeatIsAppliedOnce`, `TestASlowEncodedAppendIsStoredOnce`.

**Cost.** One small commit every 30 s for each slow write with a key, and a new command in the protocol. A batch shows its keys only when it is whole, too late to look
for them. So its appends that have a key get 503 if it takes over 115 s, which for the longest batch means a link slower than 36 KB/s.

**Review.** The reproduction passes. The fix had caused one bug: over a slow link the Go client sent the same batch again and again, and got 503 each time. A `Batcher` has
several in flight, so that took no very slow link. The client now cuts its requests to what takes about 30 s (`TestBatchesShrinkToWhatASlowLinkCarriesInTime`).
It cannot cut one append, which has up to 1 MiB.

One more cost: a slow write with a key gets 503 if its shard is out from before its first renewal until its 115 s are over.
