# A long synced append that failed returned a short count

**Found by** a review of the mount.

**How it showed.** A `write` of 3 MiB to a deleted file, on a descriptor with `O_RDWR`, `O_APPEND` and `O_SYNC`, returned 2 MiB and no error. One that the kernel cut short at a bad address returned before its bytes were stored.

**Cause.** The mount answered a call's first pieces before it sent them, to keep the append whole. The kernel's `fuse_direct_io` returns their sum if a later piece fails, and no answer can take that back.

**Fix.** No durable piece is answered before it is stored. With the first, the mount reads the rest of the call from the writer's memory, up to 16 MiB at a time, and stores both at once. That takes the same right as seeing the call's length did. It stops where the kernel would: at a bad address, or at `RLIMIT_FSIZE`.

**Rejected.** `/proc/PID/mem` also reads pages without the right to read, and would store more than the call counts. The page cache ends a call with an fsync, but would give this descriptor's reads stale pages.

**Cost.** One more copy of such a call. A writer that is killed within it has all of it stored.

**Tests.** `TestALongDurableAppendThatFailsCountsNoBytes`, `TestALongDurableAppendStoresJustTheBytesThatItCounts`.
