# Restarted stores forgot the room for staged bytes behind 256 newer slabs

**How it showed.** With repacking paused, the stores restarted a few times, and writes took the room that had been reserved
for the repack. The cluster then stayed full.

**Cause.** The search for staging slabs stopped at the first page without one. It also began only once room was short, and
looked at that every 10 s.

**Fix.** It goes through all pages, and goes on where it stopped if a shard does not answer. It begins as soon as the store
is in touch, unless the disk has 64 GiB more room than it could need.

**Tests.** `TestAStoreThatRestartsKeepsRoomForStagedBytesBehindNewerSlabs` in `maintenance/reclaim`.

**Cost.** A store that is about half full, or small, asks about all its slabs once after each start, 256 at a time.

**What remains.** A store takes writes while it searches, so that a restart brings no false 507. Those of the first moment
can use reserved room; the emergency space covers them.
