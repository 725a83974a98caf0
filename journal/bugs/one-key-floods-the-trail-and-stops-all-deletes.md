# One busy key stopped all other keys' deletes, and their lines were lost

**Found by** an outside test of keys and the audit trail.

**How it showed.** Beside 2,000 requests with long names, another key's deletes got 503 at once. Its refusals went to the gateway's log, which grew by 50 MB a second.

**Cause.** All keys had one queue. A request that found it full still added an outcome, up to the bound at which lines were dropped.

**Fix.** The queue is a `flow.Limit`. A change pays for both of its lines first, and gets 429 and no line if it finds no room in five seconds. Keys take turns in each append, so none waits for another's backlog. Sums have shares of their own, and go on counting while those are full.

**Tests.** `TestOneKeyCannotFillTheQueue`, `TestKeysTakeTurnsInTheQueue`.

**Cost.** One claim for each recorded change.
