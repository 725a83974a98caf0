# Threads mixed versions in one read (open for hidden threads)

**Found by** an outside test of the mount.

**How it showed.** Two threads each read 8 MiB from one descriptor while the file was being replaced. Single calls had bytes of two or three versions.

**Cause.** A handle had one cursor. The pieces of the calls alternated, so each looked like a seek, which frees a cursor of its version.

**Fix.** The thread's count of reads in `/proc` tells the calls apart. One that is interrupted keeps its cursor and its stream until it returns.
An outside test of the fix showed that calls of `io_submit`, which are not counted, kept theirs for ever, so threads that read in turn changed versions. Now only a piece that goes on where its call stopped gets that cursor.
Hidden calls cannot be told apart. Once two have met on a descriptor, a piece fails if it begins where a long one of another version ended in the last two seconds. That misses a hidden `readv` of over 256 small buffers, and a thread that stalls for longer.

**Still open.** A request has no mark of its call. From another PID namespace its thread is 0, and its lock owner is the table of descriptors, which all threads share. So the second piece of a `readv` is the same request as a new `pread`.
Any piece of 256 bytes may have a sequel, at any later time. To be safe, the mount would have to fail every read that begins where a read of an older version has ended, which for a program that reads in blocks is all of them.

**Cost.** One look into `/proc` for each piece, and a stream for each interrupted call.

**Tests.** `TestThreadsThatShareADescriptorEachReadOneVersion`, `TestThreadsThatSubmitReadsInTurnKeepOneVersion`, `TestAHiddenPieceThatMayContinueAnotherVersionFails`, `TestAHiddenCallIsNotContinuedWithAnotherThreadsVersion`. `TestAReadvThatStallsBesideAnotherThreadKeepsItsVersion` passes, and its twin `TestAHiddenReadvThatStallsBesideAnotherThreadKeepsItsVersion` is expected to fail.
