# The repeat of a bucket's PUT got 409 at a gateway of another release

**Found by** an outside test of upgrades.

**How it showed.** The same bytes under the same idempotency key got `idempotency_conflict`, although the rules were in force.

**Cause.** The fingerprint was that of the parsed rules, and the two releases filled in different anchors.

**Fix.** From version 12 on it is that of what was sent. Before the finish a gateway leaves the old kind, which the last release understands. A repeat is held against both.

**Tests.** `TestARepeatIsKnownByWhatWasSent`.

**Cost.** A real conflict takes a second command to the root group.
