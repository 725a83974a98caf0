# Snapshots that waited for their turn kept 128 MiB of log each

**How it showed.** An independent review read that a leader's memory had no bound for the node while an emptied follower got its snapshots.

**Cause.** A node sends four snapshots at a time. Every group that had one to send kept 16 times the usual log, also while it only waited.

**Fix.** It does so only once it has its turn. The snapshot is taken then, and needs no earlier entry.

**Tests.** `TestASnapshotThatWaitsForItsTurnKeepsNoLog`.

**Cost.** None.
