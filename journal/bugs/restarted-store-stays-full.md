# Restarted stores forgot the room for staged bytes behind 256 newer slabs

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** With repacking paused, the stores restarted a few times, and writes took the room that had been reserved
for the repack. The cluster then stayed full.

**Cause.** The search for staging slabs stopped at the first page without one. It also began only once room was short, and
looked at that every 10 s.

**Fix.** It goes through all pages, and goes on where it stopped if a shard does not answer. It begins as soon as the store
is in touch, unless the disk has 64 GiB more room than it could need.

**Tests.** `TestAStoreThatRestartsKeepsRoomForStagedBytesBehindNewerSlabs` in `maintenance/reclaim`.

**Cost.** A store that is about half full, or small, asks about all its slabs once after each start, 256 at a time.

**Review.** Steady writes through restarts did no harm. But stores that could not reach the shards went on taking writes
into the reserved room, and the cluster stayed full for good. Now a store takes an eighth of its kept space (at most 512 MiB)
after a start, and from then on keeps room for all copies whose home has not answered
(`TestAStoreThatRestartsOutOfTouchKeepsRoomForItsStagedBytes`). The cost: while a shard is down, a store that has restarted
is full earlier, by that shard's share of its bytes.
