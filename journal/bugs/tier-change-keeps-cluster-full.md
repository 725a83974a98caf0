# A few files that changed their tier kept a cluster full

**Found by** the review of 0742b95.

**How it showed.** In a full cluster one file in twenty-one turned cold, or hot, and a third were deleted. No slab was
freed.

**Cause.** A file that was already queued did not move up when its slab was evacuated. And a hot file was never moved out of
a stripe, as copies are larger. Either left one file behind in every slab.

**Fix.** Slabs are emptied without regard to the queue (see
[full-cluster-of-logs-never-frees](full-cluster-of-logs-never-frees.md)). What is striped stays striped until there is room,
whatever its tier. While no stripes can be written, a striped slab is emptied only if its copies would be smaller.

**Tests.** `TestFilesThatChangeTheirTierDoNotKeepAClusterFull` in `maintenance/reclaim`.

**Cost.** A file that has turned hot may be rewritten twice.

**Review.** Read together with the emptying of slabs. Nothing of its own was found.
