# After a recovery, a gateway kept a key that was not listed

**Found by** the review of 0742b95.

**How it showed.** An independent review recovered a cluster from a backup, and made a lost key anew. An idle gateway let the lost key in, and refused the new one.

**Cause.** A gateway keeps its index of keys while the roster's counts are the same, and a recovery took those back.

**Fix.** `Roster.Recover` lifts the counts of revocations and rotations to the timeline's floor, so they never repeat.

**Tests.** `keyring/recovery_test.go`.

**Cost.** None.

**Review.** The reproduction passes. With wrong clocks the floor could lie below a lost one, which brought this back, and [is mended](rollback-freezes-roster.md).
