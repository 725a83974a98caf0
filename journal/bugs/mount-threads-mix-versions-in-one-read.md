# Threads mixed versions in one read

**Found by** an outside test of the mount.

**How it showed.** Two threads each read 8 MiB from one descriptor while the file was being replaced. Single calls had bytes of two or three versions.

**Cause.** A handle had one cursor. The pieces of the calls alternated, so each looked like a seek, which frees a cursor of its version.

**Fix.** The thread's count of reads in `/proc` tells the calls apart. One that is interrupted keeps its cursor and its stream until it returns.
An outside test of the fix showed that calls of `io_submit`, which are not counted, kept theirs for ever, so threads that read in turn changed versions. Now only a piece that goes on where its call stopped gets that cursor.
Hidden calls cannot be told apart. Once two have met on a descriptor, a piece fails if it begins where a long one of another version ended in the last two seconds. That misses a hidden `readv` of over 256 small buffers, and a thread that stalls for longer.

**Cost.** One look into `/proc` for each piece, and a stream for each interrupted call.

**Tests.** `TestThreadsThatShareADescriptorEachReadOneVersion`, `TestThreadsThatSubmitReadsInTurnKeepOneVersion`, `TestAHiddenPieceThatMayContinueAnotherVersionFails`.
