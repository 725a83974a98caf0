# An acknowledged put was deleted by the expiry of the content before it

**Found by** a tester of [the fix that lets a put yield](whole-put-is-dropped-for-a-later-tier.md), which had caused it, on real processes.

**How it showed.** A permanent put with an idempotency key timed out in a paused gateway. Another client gave the old content an expiry. The gateway went on, and the put yielded.
Its repeat got 200 from the receipt, and the file then expired. Over HTTPS, a put that was sent up to a quarter of a second after an `?expiry` had been answered took that expiry too.

**Cause.** Yielding places a put before a change that has been answered. That is wrong if the put's client goes on trying, or if either request has conditions.
And under TLS a request whose client has left is presumed to be older than its last bytes. That is safe for dropping it, but not for yielding.

**Fix.** A put with a key, an invocation id or conditions never yields. It is dropped, its key stays unused, and its repeat is served whole. No put yields to a change of the expiry or the tier that had conditions.
A put yields only to what came after the latest moment at which its head can have come. A put of the HTTP API still ignores any change of the tier.

**Tests.** `TestTheRepeatOfAnAbandonedPutTakesNoExpiryOfTheOldContent`, `TestConditionsKeepAPutFromYielding`, `TestAPutYieldsToNoExpiryThatMayHaveComeFirst`.
`TestAPutWithoutKeyOrConditionsYieldsWhereverItsFileLies` has what must still yield.

**Cost.** Those puts are dropped if their client has left. `Timing` has two more fields and `Entry` one, under protocol 6 and format 10.
