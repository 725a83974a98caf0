# fsck reported nothing wrong for a file that was known to be unreadable

**Found by** the review of 0742b95.

**How it showed.** A frame was damaged in every copy of a slab, and a reader and the scrub had reported it. `quarry
fsck` counted no missing and no under-replicated chunk.

**Cause.** It went by the presence and the sizes of files alone.

**Fix.** fsck reads the copies of each shard's suspects (`store.Client.Survey`). A damaged copy counts as lacking. The
slab counts as missing if all copies together lack some frame, and as under-replicated if they cover for each other. The
status counts such a slab as [unreadable](lost-data-fires-no-unreadable-alert.md).

**Tests.** `TestFsckCountsWhatTheScrubHasFoundLost`, `TestFsckTellsDamageFromLoss` and
`TestALostFrameOfOneFileKeepsNoOtherInItsSlab` in `maintenance/repair`.

**Cost.** fsck takes as long again as it needs to read the suspects. Gateways may ask a shard for its suspects.

**What remains.** Damage that nobody has met yet is left to the scrub.

**Review.** With bad sectors in different frames of copies and of stripes, fsck reports damage and no loss. Where the report
is worse than the truth, that was [another bug](readable-damage-is-reported-as-loss.md), since fixed.
