# The sound frames of an extent with a lost frame get no new copies

Open.

**How it showed.** Two disks of a slab were lost, and the third had one bad frame in an extent of 1 MiB. The extent's other
frames could be read, but stayed on that disk, and were lost with it.

**Cause.** Repair copies a whole slab, and a swap replaces whole extents.

**Fix.** None yet. [All other extents move](one-lost-frame-blocks-slab-repair.md). Moving the rest of this one needs a swap that
cuts an extent, and a read that says which frames or compressed blocks it has missed. That has not been tried.

**Tests.** `TestTheSoundFramesOfADamagedExtentGetTheirCopiesBack` in `maintenance/repair`, expected to fail.

**What remains.** All of it. The status, fsck and an alert report the slab, and a drain of its stores waits.
