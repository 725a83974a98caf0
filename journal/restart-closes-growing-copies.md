# A store's restart closes its growing copies

**The problem.** The first rule for appends was "only at the exact end of the file". Reasoning about deferred appends
showed that it is not enough. A power cut may keep a file's size and lose unsynced sectors inside it. The writer's next
append then fits, is synced, and its acknowledgement vouches for bytes that are gone.

**Options.**

- Verify a copy from its start on the first append after a restart. This reads up to a whole slab on the write path. It also
  trusts the page cache, which after a failed fsync and a restart of the process alone holds bytes that the disk lacks.
- Record the synced length beside the copy. This is a second write on every synced append.
- Take appends only for copies that this process created. It costs nothing, and writers must already move to a new slab
  whenever a store fails them.

**Chosen:** the last. The engine keeps the ends of up to 65,536 growing copies in memory; any other copy answers `CLOSED`.
So a seal needs no record on disk either. What a restart does forget is that a copy was sealed while absent, or deleted: a
very late writer can create that one anew, as a stray.

For the same reason a file with deferred appends is synced before it leaves the cache of open files: once it is closed, the
kernel may forget that writing it failed.

**How it is held.** `TestRestartClosesGrowingCopies` and `TestAcknowledgedAppendsSurvive` in `internal/store`. Of sixteen
faults put by hand into the disk, slab and transport code (a sync left out, a bound removed), the tests caught fifteen. The
one they missed was the sync on eviction, which now has a test.
