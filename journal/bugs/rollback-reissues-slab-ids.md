# After an unnoticed rollback, later appends were lost

**How it showed.** An independent review put the meta nodes' folders back to just before a gateway opened a slab. The gateway went on writing there, the slab's id was issued again, and appends that were acknowledged after the restart could not be read.

**Cause.** Ids skipped ahead and leases ended only after `quarry recover`. But a timeline that nobody has objected to may lack entries too.

**Fix.** Old folders are now stopped by [the marks](recent-meta-backup-loses-writes.md). For whole machines that go back unnoticed, every timeline but the first calls `Shard.Resume`:

- Ids and the leases' ticket go on from a floor, which is the leader's time in microseconds plus 2⁴⁰ for each recovery. So it also lies above the floors of lost timelines, when one backup is restored twice. If the clock is behind the last floor, the floor rises by a random amount.
- The skipped ids are recorded, and do not count as deleted, since the right folders may yet come back and need those slabs. `quarry recover` forgets that record.
- Every lease is suspended: it covers reads as before, but no chunk is committed until its holder has looked up its open slabs, and closed those without a record (`lease/suspension.go`).
  A first attempt fenced all open slabs. That failed an upload which had outwaited its shard's restart (`TestWritesThatOutwaitTheirShardsOutageKeepTheirBytes`).

**Tests.** `TestAnUnnoticedRollbackSpoilsNoLaterWrite`, `TestARestartSuspendsTheWritersAndKeepsTheReadersPins` and `TestTwoStartsFromOneBackupGetDifferentFloors`.

**Cost.** After most replicas of a shard have restarted, each writer's first commit there waits for two renewals and a lookup. If the home shard of an open slab is silent, that takes two seconds, and an upload in that slab must be repeated. Ids then take nine bytes in a record, not four or five. A cluster can be recovered 1,023 times, not 4,095. The entry that begins a timeline, `History`, `Lease`, `Renew` and `Result` have one more field each, and shards one more kind of record.

**What remains.** Slabs that only the lost part knew stay on the stores. If only some shards' machines go back, the others accept chunks in such a slab until its writer next renews its leases, which takes two seconds in a small cluster.

**Review.** The gateways', the maintenance's and both APIs' tests also pass with all ids above 2⁶³, and ids reach JSON only as strings. One backup can be recovered from twice
(`TestOneBackupCanBeRecoveredFromTwice`). But a file's ETag came from its version, so a later write got the ETag of a lost one, and conditions and caches took one content for the other.
The ETag now counts on from the floor (`TestAnETagIsNotIssuedAgainAfterAnUnnoticedRollback`), which makes it up to 12 characters longer after a restart, and a file's record six bytes.
The numbers of versions may still repeat. See also [the floor of a recovery](rollback-freezes-roster.md).
