# One lost frame left all other files of its slab with a single copy

**Found by** the review of 0742b95.

**How it showed.** Two of a slab's disks were lost, and the third had one wrong bit, in a deleted file. The slab's other
files stayed on that one disk for good.

**Cause.** Repair copies all of a slab or nothing. The repacker, too, gave up on all of a slab once one read of it had
failed.

**Fix.** A slab whose copy fails for lack of a frame becomes a suspect. If too few of its copies verify and the repair
fails again for that reason, every shard that holds it has the repacker empty it (`Repairer.salvage`). A failed read now
says which chunks it missed, so the repacker moves all the others. The slab itself is kept while a file needs it, and is
repaired if a disk with the frame comes back.

**Tests.** `TestALostFrameDoesNotKeepTheRestOfItsSlabFromRepair`, and for a live file in copies and in stripes
`TestALostFrameOfOneFileKeepsNoOtherInItsSlab`, both in `maintenance/repair`.

**Cost.** A slab may be rewritten although its missing stores were about to return.

**What remains.** Nothing moves while repacking is paused. The [damaged extent itself](damaged-extent-keeps-one-copy.md) stays.

**Review.** Compressed files beside the lost frame move, in copies and in stripes (`TestCompressedFilesMoveAwayFromALostFrame`).
But a log with one lost append kept all its other appends staged, the later ones too, and the old ones on a single disk:
they were one swap, which failed as a whole. The repacker now swaps the runs that it could read, if they must move
(`swap.around`; `TestALostAppendKeepsNoOtherOfItsLogInItsSlab`, which also checks that they are not rewritten for ever).
