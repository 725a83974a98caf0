# A chunk could be larger than the emergency space of a tiny disk

**Found by** a review of the fix of [small-disks-stay-full](small-disks-stay-full.md). The review of 0742b95 had seen the retries on disks of 4 MiB.

**How it showed.** An independent review filled disks of 37 MiB with files of 8 MiB, and truncated each to 6 MiB. No room
came back. On disks of 4 MiB, a repack had been seen to retry for 20 minutes.

**Cause.** Slabs are kept short on small disks, but a chunk of up to 8 MiB was never split. On a disk under about 80 MiB, what
lived of it did not fit into the emergency space, so its slab could not be emptied.

**Fix.** Gateways and repackers cut their chunks to the third longest slab limit among the stores (`placement.ChunkLimit`), and the repacker's
plans take such chunks for large. Small stores beside three large ones change nothing.

**Tests.** `TestTruncatingLongChunksMakesRoomOnTinyDisks` in `maintenance/reclaim`. It now [waits for the stores to tell their sizes](../replaced-tests.md).

**Cost.** On disks under 128 MiB, files have more extents.

**What remains.** A chunk keeps the length that it was written with, also if the disks are later swapped for tiny ones.
