# A chunk can be larger than the emergency space of a tiny disk

**How it showed.** An independent review filled disks of 37 MiB with files of 8 MiB, and truncated each to 6 MiB. No room
came back.

**Cause.** Slabs are kept short on small disks, but a chunk of up to 8 MiB is never split. On a disk under about 80 MiB, what
lives of it may not fit into the emergency space, so its slab cannot be emptied. Deleting the file does free the slab.

**Fix.** None yet. Gateways and repackers would both have to cut their chunks by the smallest disk, and the repacker's plans
would have to accept such chunks as final.

**Tests.** `TestTruncatingLongChunksMakesRoomOnTinyDisks` in `maintenance/reclaim`, which is expected to fail.

**Cost.** None.
