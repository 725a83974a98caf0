# A full cluster of small disks could not empty a long slab

**Found by** someone who is not recorded. It was a limit in docs/guarantees.md, and the review of 0742b95 listed it as a bug.

**How it showed.** On disks under 2 GB, the live part of a slab could exceed the emergency space. Deletions then made no
room.

**Cause.** Slabs grew to 128 MiB whatever the size of the disks.

**Fix.** A store with a disk under 2 GiB tells the roster a limit of at most a sixteenth of it. Writers leave a slab before
it passes the limit of one of its stores.

**Tests.** `TestAFullClusterOfSmallDisksEmptiesALongSlab` in `maintenance/reclaim`.

**Cost.** More slabs on small disks. Protocol: the field `Node.slab_limit_bytes`.

**What remains.** On a disk under about 80 MiB, one chunk of 8 MiB could exceed the emergency space. That has since been fixed:
[chunk-exceeds-a-tiny-disks-emergency-space](chunk-exceeds-a-tiny-disks-emergency-space.md).

**Review.** It holds with eight shards and three repackers, and with multipart uploads. What remains was reproduced.
