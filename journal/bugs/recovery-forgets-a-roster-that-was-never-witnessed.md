# A recovery let a revoked key in, although a store had saved its revocation

**Found by** an outside test of recoveries, on real processes.

**How it showed.** A store took the roster of a revocation by its heartbeat, but was not told of that entry. All other machines went back, and started while it was away. It then stopped the shards, and the recovery asked nothing.

**Cause.** A store kept [its former access](../former-access.md) only until it witnessed the root group's new timeline, to which this one had no objection.

**Fix.** At each start, the roster notes the versions that it skips. A store or a repacker whose last edit lies in such a gap keeps that roster's seals, whatever it has witnessed, until a recovery has asked the operator. To keep them while the store objects for any shard would depend on the order of three events, and miss the stores outside a panel.

**Tests.** `TestAStoreThatHasOnlyTheRosterOfARevocationKeepsTheKeyOut`, `TestARosterHasSkippedJustTheVersionsThatItsLogHasLost`.

**Cost.** Up to 32 gaps of about 20 bytes in the roster, from version 12 on. A gateway that follows an unnoticed rollback still keeps nothing.
