# A dead, read-only or hung disk counted as healthy for ever

**Found by** the review of 0742b95.

**How it showed.** A store's file system shut down, turned read-only or hung, while the process ran on. The status stayed
healthy and no copy was replaced. Three such deaths, however far apart, lost files.

**Cause.** Only a failed fsync marked a disk, and none was reached: create, open and write fail first. Heartbeats and
inventory digests come from memory.

**Fix.** Each store probes its disk every five seconds (`Engine.Probe`: create, stat, open, remove, write, fsync, read). A
probe that fails makes the disk `unusable`, and one that takes 30 s makes it `stalled`. The probe also waits for the block
that the scrub is reading, as a disk may hang in some places only. The store then counts as down: the status names it,
and its copies are replaced after the usual minute. Unlike a failed fsync, neither state is final, and the
store refuses nothing, so a stall of all stores ends when the disks answer again. A lack of space, inodes or descriptors
does not count, and a full disk's probe leaves out the fsync. On a read-only file system, copies are opened for reading.
A write that lacks stores because of their disks now gets 503, and 507 only if some store is full.

**Tests.** In `maintenance/repair`: `TestTheCopiesOnADeadDiskAreReplaced`, `TestDisksThatAllStallComeBackByThemselves`,
`TestADiskThatHangsInOnePlaceIsRepairedAround`, `TestALackOfSpaceOrDescriptorsDoesNotCountAgainstADisk`.

**Cost.** One small fsync for each store every five seconds, so a disk no longer idles. Two new values of `roster.Disk`,
and of a node's `disk` in the status.

**Review.** An independent review starved a store with fsyncs of 20 s, with 2 s for every call, and with pauses of up to 40 s, and paused all nodes for 70 s at a time. No copy was replaced, and
the status became healthy by itself (`TestAStarvedStoreKeepsItsCopies`). A read-only disk with the last copy is a source (`TestAReadOnlyDiskWithTheLastCopyIsASource`). Neither was tried on a real mount.
