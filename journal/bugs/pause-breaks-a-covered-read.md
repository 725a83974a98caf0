# A paused gateway broke a read though its lease held

**Found by** a tester's reading, and then shown on real processes.

**How it showed.** A gateway was paused for 25 s while it fetched a part of a long read. The answer broke off when it woke. The guarantees allow that only after 45 s, when the lease may have gone.

**Cause.** A fetch tries for 20 s, and the pause used those up.

**Fix.** Those 20 s are counted in steps of one second, and a pause takes only one step (`task.WithRunningTime`).

**Tests.** `TestAReadOutlastsAPauseThatItsLeaseOutlasts`.

**Cost.** A fetch that takes over a second has a goroutine for its timer.
