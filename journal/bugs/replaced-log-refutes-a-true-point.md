# A log that a snapshot was replacing refuted a true point

**Found by** a tester's reading, and then shown in the simulation.

**How it showed.** A leader was cut off with entries that never committed, and later caught up from a snapshot. It was asked about a committed point at the index of one of those entries,
and saved that point in `REFUTED`. From then on it took itself for outdated whenever a witness named the point.

**Cause.** A snapshot is installed before the log records it. In between, the replica has applied the snapshot and still has its old log, which `contradicts` took for the committed one.
The replica's own point could likewise get the stamp of an entry that had never committed.

**Fix.** A log that does not lead up to the applied entry contradicts no point, and lends none its stamp (`logIsReplaced`).

**Tests.** `TestALogThatASnapshotReplacesSaysNothingOfPoints`.

**Cost.** None.
