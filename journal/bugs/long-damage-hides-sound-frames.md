# After a restart, over 1 MiB of damage in an open staging copy hid the sound frames behind it

**Found by** the review of 0742b95.

**How it showed.** The power failed while a staging slab was open, two of its disks were lost, and the third had lost
1.25 MiB. Other files behind that stretch could not be read.

**Cause.** A restarted store looks for the end of a padded copy only 1 MiB past the last sound frame, and called
everything further on missing.

**Fix.** A read past that end now returns what the file has, if sound frames are there. Padding is still refused. The
copy counts as short, so it is never cut. A slab whose copies are all short becomes a suspect, and is repaired frame by
frame, or [emptied](one-lost-frame-blocks-slab-repair.md). Searching the whole file at the start would have made a
restart slower with each reused file.

**Tests.** `TestSoundFramesBehindLongDamageAreStillRead` in `maintenance/repair`.

**Cost.** None.

**Review.** By reading: what a reused file holds behind the end is not served as data, since the store wants a sound frame there, and
readers and repair verify every frame against the slab's id and its offset. A short copy is deleted only once its replacement is whole.
