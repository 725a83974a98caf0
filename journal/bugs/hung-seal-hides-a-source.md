# A disk whose writes hung was no source for repair

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** The last copy of a slab lay on a disk that could be read, but whose fsyncs hung. It never got new copies.

**Cause.** Repair used only sources that had answered a seal, as that showed that their store had seen the shard's timeline.

**Fix.** The grant carries the timeline and needs no disk, so it decides. Frames below a slab's length never change, and need no seal to be read.

**Tests.** `TestADiskWhoseWritesHangIsStillASource` in `maintenance/repair`.

**Cost.** A field in `GrantRequest`.

**Review.** An independent review read the change. A grant passes the same check of the timeline as a seal, and a source whose grant fails is not used.
