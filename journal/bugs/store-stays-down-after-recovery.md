# After a recovery, a running gateway kept a store as down

**Found by** the review of 0742b95.

**How it showed.** An independent review recovered a cluster while a gateway knew of a store that had been away since the backup. The gateway held it for down ever after.

**Cause.** A node is sent only the records that changed after its version. For a version from the lost part of the log, those were none.

**Fix.** `Roster.Recover` makes every node's record count as changed.

**Tests.** `meta/stale_nodes_test.go`.

**Cost.** Every node gets the whole roster once in each new timeline.

**Review.** The reproduction passes. With wrong clocks the floor could lie below a lost one, which brought this back, and [is mended](rollback-freezes-roster.md).
