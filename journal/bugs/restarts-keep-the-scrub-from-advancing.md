# A store that restarted every ten minutes never got on with its scrub

**Found by** reading [the scrub's design](../scrubbing.md).

**How it showed.** In a test, each run began with the first copy again.

**Cause.** The position was saved ten to twenty minutes late, so that no damage would be forgotten before its shard had heard of it.

**Fix.** It is saved each minute, and held back only at damage that is still untold. The first pass after a start begins within a minute.

**Tests.** `TestAStoreThatRestartsGoesOnWithItsScrub`.

**Cost.** One small synced write a minute on each store.
