# The scrub passed over a copy whose store did not answer

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A store failed one verification for want of a descriptor. Its rotten copy stayed until the next round, which may be a month later.

**Cause.** The scrub moved on unless a copy was found damaged.

**Fix.** It comes back to the slab every 30 s, four times in all, unless the store has been given up. Then it logs a warning and moves on.

**Tests.** `TestTheScrubComesBackForAStoreThatDidNotAnswer` in `maintenance/repair`.

**Cost.** The scrub pauses for a restart of a store.

**What remains.** The copies of a store that is away for long are replaced. If there is no store to take them, they miss that round.
