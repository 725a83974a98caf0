# Snapshots that waited for their turn kept 128 MiB of log each

**Found by** the review of 0742b95, which expected it at a large size and listed it as [a suspicion](../suspicions.md).

**How it showed.** An independent review read that a leader's memory had no bound for the node while an emptied follower got its snapshots.

**Cause.** A node sends four snapshots at a time. Every group that had one to send kept 16 times the usual log, also while it only waited.

**Fix.** It does so only once it has its turn. The snapshot is taken then, and needs no earlier entry.

**Tests.** `TestASnapshotThatWaitsForItsTurnKeepsNoLog`.

**Cost.** None.
