# A reclaim waited for a download, and did not say so

**Found by** an outside test of deleted bytes and full disks.

**How it showed.** `waits_for` stayed empty.

**Cause.** Nothing looked at the leases' pins, at late repacks, or at a walk of the rules.

**Fix.** Until it is done, `waits_for` always names a cause, and for a reader its gateway.

**Tests.** `TestAReclaimIsDoneOnlyOnceNoDiskHasTheBytes`, and `TestErasing` in the simulation.

**Cost.** None.
