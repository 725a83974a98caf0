# A repeated proposal took the lead from a sound meta node for two minutes

**Found by** a failed run of `TestALeaderThatFallsSilentPausesWritesBriefly`.

**How it showed.** `TestALeaderThatFallsSilentPausesWritesBriefly` failed on a03e9bc, and passed before and after. Three of its faults were not felt, because
their victim led nothing. The test is simulated, so any change to the code gives it another history; 24 other seeds passed.

**Cause.** A proposal tells its leader how many earlier commits were late. Each repeat of it said so again, to whichever node it went. A client that heard
no answers so reported the same four commits in three checks, which makes a leader rest for two minutes. The bug is old, but the
[second fsync](recent-meta-backup-loses-writes.md) takes more commits past the 10 ms below which none counts as late.

**Fix.** Only a proposal's first attempt carries the report. With that alone, the test passes on a03e9bc.

**Tests.** `TestARepeatedProposalReportsItsLateCommitsOnce` in `metadata/meta`.

**Cost.** A report is lost if its one attempt is.

**Review.** The change was read, and its test fails without it. Nothing was found.
