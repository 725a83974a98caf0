# An aborted repack's chunks that an old disk brought back outlived the ten minutes

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/guarantees.md had it as a limit. Who saw it first is not recorded.

**How it showed.** A refused repack's chunk was punched out of the middle of its slab. A store came back with a disk from before
that seal, and kept the chunk until the scrub reached it.

**Cause.** Scans compare the lengths of copies, and a gap changes no length.

**Fix.** The file of a repack's copy is one byte longer than its frames until it is sealed, and the seal cuts that byte off only after the
gaps are durable. A copy whose seal was undone so has the wrong length, and the next scan seals it again.

**Tests.** `TestAnAbortedRepackThatAnOldDiskBringsBackIsReclaimedInTime` in `maintenance/reclaim`.

**Cost.** A field in `AppendRequest`, a write of one byte behind each of a repack's appends, and a second fsync in a seal that has gaps.
A file could always be longer than its frames, so the format is the same.

**Review.** An independent review read all that takes a length from a copy. The extra byte cannot become a slab's length: only its home shard fences a pack slab, so none is measured.
