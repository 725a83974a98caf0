# A store's snapshot from the middle of an append passed for whole

**Found by** the review of 0742b95.

**How it showed.** A store was rolled back to a snapshot that had the second frame of a slab's last append, but not all
of the first. The copy was sealed and counted as good until the scrub came by.

**Cause.** The search for the last frame looks past damage, and sealing and the scan went by the length alone.

**Fix.** A store verifies a copy that was open when it stopped before it seals it, and refuses if a frame is bad. The
copy stays as it is, for the sake of its other frames. The scan now counts a copy whose seal is refused as bad, and
repair replaces it.

**Tests.** `TestASnapshotFromTheMiddleOfAnAppendDoesNotPassForWhole` in `maintenance/repair`;
`TestRestartKeepsTheFramesBehindDamage` in `storage/store`, which was [replaced](../replaced-tests.md).

**Cost.** After a restart, each open staging copy is read once more.

**What remains.** Only staging copies have a marker that says they were open. A hole in any other copy of full length is
left to readers and the scrub, like rot.

**Review.** By reading: a refused seal cuts nothing, and the copy stays a source for repair. The replaced test is accepted.
What remains is rot like any other, and heals with the scrub.
