# Stripes from a time of one rack died with it, though the cluster had three

**Found by** the review of 0742b95.

**How it showed.** A cluster grew from six stores in one rack to 6+1+1. Four fragments of each stripe stayed in the
first rack for good, the status was healthy, and the loss of that rack lost every old cold file.

**Cause.** Only a drain or a dead store had a stripe repacked into a narrower code. The search for crowded racks found
no store to move a fragment to, and said nothing.

**Fix.** Once the stores span three racks, that search counts each slab, of copies or fragments, that would be lost with
one rack. The status names them, as do `quarry_repair_rack_bound_slabs` and the alert `QuarrySlabsBoundToARack`. Stripes
that are too wide for the racks are repacked, up to 64 in each scan of a shard.

**Tests.** `TestStripesFromOneRackOutliveItOnceThereAreThree` and `TestTheStatusNamesStripesThatWouldBeLostWithARack` in
`maintenance/members`.

**Cost.** Old cold data is rewritten, and takes twice the room if it becomes copies. A cluster that has just got its
third rack is not healthy until its slabs have moved apart. A new field in a group's report.

**What remains.** Nothing is repacked while a store has less than a fifth of its disk free; the status goes on saying
so. With millions of slabs the count takes a round of the search, about an hour, to be complete.

**Review.** By reading: only stripes wider than the racks allow are repacked, and new ones are no wider than that, so the repacks end.
