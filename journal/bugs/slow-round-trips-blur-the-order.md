# Slow round trips blur the order of requests

**Found by** a review of the fix of [set-back-clocks-admit-late-requests](set-back-clocks-admit-late-requests.md).

**How it showed.** In 17 of about 2,400 random rounds of [a review](set-back-clocks-admit-late-requests.md), a put whose sender had left undid one that had come 30 to 150 ms after it. Every clock was right, and messages
were delayed by up to 100 or 500 ms. [The API](../../docs/api.md#late-requests) counts only requests within some tens of milliseconds as simultaneous.

It needs no restart and no second gateway. With 150 ms each way, and the abandoned put held up until the later one had been **acknowledged**, the file went back:

| the link had been slow for | undone if this much later | safe if this much later |
|---|---|---|
| a moment | | 10 ms |
| 40 seconds | 100 ms | 200 ms |
| 150 seconds | 280 ms | 350 ms |

Answers to commits that take 300 ms do the same, with a span that grows half as fast. On a fast link 10 ms were always safe. A client that still waits has no order to lose, and an append undoes nothing.

**Cause.** A gateway knows a shard's clock only to within a round trip (`meta/shardtime.go`). An earlier, faster one narrows that, but wears off by a thousandth of its age on either side. `Term.Times` dates a write
by the earliest time that it may have begun, and a sender by the latest at which it may have been there, so that no request is dropped for one that came before it. So within the span between the two, the abandoned request passes.

**Fix.** None. The attempt took the middle of the span for both dates. The test passed, with gaps down to 10 ms, and so did the package's other tests of abandoned requests and setbacks. But the middle is wrong if one way is slower
than the other, as it is with any slow commit. With 600 ms on one gateway's answers, its abandoned put was dropped for one that had come 260 ms *earlier* through another gateway. That loses the last playlist of
ffmpeg, which waits for no answer, and which stands today. It was not kept.

These could be tried:

- Take the time from an answer that needs no commit. That leaves only the network's share of the span.
- Have a write remember its gateway's process and that one's own clock. Two requests through one gateway then have an exact order. It adds to each file's record and each tombstone.

Between two gateways on slow links, no rule can do without trusting their wall clocks: a slow way there and a slow way back look the same. One of the two losses must then be chosen.

**Tests.** `TestAnAbandonedPutUndoesNothingOverASlowLink` is expected to fail.

**Cost.** None, as nothing has changed.
