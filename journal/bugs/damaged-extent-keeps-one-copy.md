# The sound frames of an extent with a lost frame got no new copies

**Found by** a review of the fix of [one-lost-frame-blocks-slab-repair](one-lost-frame-blocks-slab-repair.md).

**How it showed.** Two disks of a slab were lost, and the third had one bad frame in an extent of 1 MiB. The extent's other
frames could be read, but stayed on that disk, and were lost with it.

**Cause.** Repair copies a whole slab, and a swap replaced whole extents.

**Fix.** A failed read says which frames or compressed blocks it has missed (`ReadError.Filled`). A swap may begin and end inside an
extent, as an overwrite does; its digest still covers the whole extent. At each look the repacker moves the longest sound run
of a damaged extent, until only the lost frames are left. It cuts nothing when a read has failed for another reason than damage.

**Tests.** `TestTheSoundFramesOfADamagedExtentGetTheirCopiesBack`, and for stripes and compressed files `TestOnlyTheLostFramesOfAnExtentStayInTheirSlab`, in `maintenance/repair`.

**Cost.** Up to two more extents for each lost frame. The moved bytes are checked by their frames' checksums, as in any read of a range.

**What remains.** The lost frames keep their slab, in case a disk with them turns up. So it is reported, and holds up a drain, until those bytes are overwritten or deleted.

**Review.** An independent review overwrote and truncated files at random while the repacker wrote the swaps that cut their damaged extents, for copies and stripes, plain
and compressed. In twelve histories, eight of them with such races, no read gave a wrong byte, and fsck found no orphan and no short-lived chunk.
