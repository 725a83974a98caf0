# After an unnoticed rollback, later appends were lost

**Found by** the review of 0742b95.

**How it showed.** An independent review put the meta nodes' folders back to just before a gateway opened a slab. The gateway went on writing there, the slab's id was issued again, and appends that were acknowledged after the restart could not be read.

**Cause.** Ids skipped ahead and leases ended only after `quarry recover`. But a timeline that nobody has objected to may lack entries too.

**Fix.** Old folders are now stopped by [the marks](recent-meta-backup-loses-writes.md). For whole machines that go back unnoticed, every timeline but the first calls `Shard.Resume`:

- Ids and the leases' ticket go on from a floor, which is the leader's time in microseconds plus 2⁴⁰ for each recovery. So it also lies above the floors of lost timelines, when one backup is restored twice. If the clock is behind the last floor, the floor rises by a random amount.
- The skipped ids are recorded, and do not count as deleted, since the right folders may yet come back and need those slabs. `quarry recover` forgets that record.
- Every lease is suspended: it covers reads as before, but no chunk is committed until its holder has looked up its open slabs, and closed those without a record (`lease/suspension.go`).
  A first attempt fenced all open slabs. That failed an upload which had outwaited its shard's restart (`TestWritesThatOutwaitTheirShardsOutageKeepTheirBytes`).

**Tests.** `TestAnUnnoticedRollbackSpoilsNoLaterWrite`, `TestARestartSuspendsTheWritersAndKeepsTheReadersPins` and `TestTwoStartsFromOneBackupGetDifferentFloors`.

**Cost.** After most replicas of a shard have restarted, each writer's first commit there waits for two renewals and a lookup. If the home shard of an open slab is silent, that takes two seconds, and an upload in that slab must be repeated. Ids then take nine bytes in a record, not four or five. A cluster can be recovered 1,023 times, not 4,095. The entry that begins a timeline, `History`, `Lease`, `Renew` and `Result` have one more field each, and shards one more kind of record.

**Review.** The gateways', the maintenance's and both APIs' tests also pass with all ids above 2⁶³, and ids reach JSON only as strings. One backup can be recovered from twice
(`TestOneBackupCanBeRecoveredFromTwice`). But a file's ETag came from its version, so a later write got the ETag of a lost one, and conditions and caches took one content for the other.
The ETag now counts on from the floor (`TestAnETagIsNotIssuedAgainAfterAnUnnoticedRollback`), which makes it up to 12 characters longer after a restart, and a file's record six bytes.
See also [the floor of a recovery](rollback-freezes-roster.md).

**Second fix.** If only some shards' machines went back, the others took chunks in a forgotten slab while its home was down, and for two seconds after. Those writes were lost.
No check in a commit can prevent that, as shards must go on without each other. So the record is made again: a gateway that leaves a slab sends the record with its length, and the home takes it if the id is one that it has skipped.
Such a slab is closed at its whole length, and in the end is forgotten without being deleted, since the right folders may need it. `TestAShardThatGoesBackUnnoticedCostsNoOtherShardItsBytes` shows it.
It costs about 70 bytes in the log for each slab, and a field.

**Third fix.** If the gateway died first, or had left the slab before the rollback, nobody had the record. Now none is needed:

- A reader that finds neither a record nor a deletion asks the stores, as it does when the home is silent. The frames' MACs judge what they send.
- A shard's floor comes with the backlog that repackers ask for anyway. When it changes, or a repacker first sees one, the shards' holds are watched as during an outage, and files in forgotten slabs are rescued by ordinary swaps.
  The watch lasts a minute, and goes on until a look in which all homes answer finds no such slab (`repack/rescue.go`).
- No record is made from what stores say, so no deleted slab returns. Packs and stripes are named only by their home shard, whose files go back with their records.

The tests are `TestAForgottenSlabThatNoWriterHasOpenCostsNoOtherShardItsBytes`, `TestAForgottenSlabIsReadAtOnceAndRescuedByALaterRepacker` and `TestTheRescueFromAForgottenSlabOutwaitsItsObstacles`.
It costs a field, and some six walks through the holds on foreign and unsealed slabs after each new timeline, and after each start of a repacker once there has been one.

**What remains.** Slabs that only the lost part knew stay on the stores. Until the rescue, `quarry fsck` counts their chunks as missing, though they can be read.
Bytes that are committed after the watch has ended, or while no repacker is up, can be read, but wait up to an hour for their rescue.

**Review of the second fix.** A record that was made again outlived the loss of all three stores in turn, a repack and the deletion of its files, with the writer's report repeated after each. Nothing was lost, and no record stayed.
But the ids of other shards lie between those that a shard has skipped, and passed for skipped too. So after any power cut, the thief of a gateway could give a live slab a second record in another shard, with copies
and holders of its choice, which that shard would go on to seal and repair. A shard now takes only its own ids. `TestALateReportNeitherChangesARecordNorBringsOneBack` shows it.

**Review of the third fix.** Twelve power cuts under load during a pause, some with a store that stayed down or a writer that died, moved no file, and each watch ended. 5,000 files and one of 5,000 pieces were rescued within 45 s.
A deleted file was not served, two rotten copies of three were passed over, and a read of a slab without copies failed after 20 s and about 100 calls.

Without a repacker nobody ever rescued the files, as a gateway hears of no floor. Now the holds are also looked through once an hour, which serves late commits too.
`TestAForgottenSlabThatNoWatchHasSeenIsRescuedWithinAnHour` shows it. Two hours of appends during a pause, with the loss of a store, took six such looks and moved nothing.

**Fourth fix.** A lost version's number was used again, also in `Quarry-Rewrite-Version`. Now a file that is older than its shard's floor skips to that floor at its next change of any kind (`raiseVersion`), and the ETag follows the version again.
This had been tried, and dropped in the belief that the fault tests hold each write to a step of one. They do not: their model takes the next number as a lower bound, and finds a second effect by sizes and content.
The API promises only that versions rise. New files still begin at 1. The tests are `TestAVersionIsNotIssuedAgainAfterAnUnnoticedRollback` and `TestNoKindOfChangeGetsTheVersionOfALostOne`.

An unnoticed rollback looks like any power cut, so versions skip after each restart of most of a shard's replicas. They then have up to 16 digits, which JSON's numbers still hold exactly, and take up to 12 bytes more in a file's record.
A client that counts writes by subtracting versions is misled. A lost append changes no `Quarry-Rewrite-Version`, so a reader that resumes by that cannot notice the loss.
