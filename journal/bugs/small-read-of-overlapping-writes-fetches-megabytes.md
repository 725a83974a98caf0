# A small read of overlapping writes fetches megabytes (open)

**Found by** a tester of [the fix for pieces of one frame](small-read-of-patched-file-fetches-megabytes.md), on real processes. It is older than that fix.

**How it shows.** After 16 overwrites of 64 KiB, each 4 KiB further on, a read of 64 KiB fetches 1 MiB. After 64 it is 4 MiB. A repack ends that. No byte is wrong.

**Cause.** Each piece that is left lies in a frame of its own, and only a whole frame can be verified.

**Fix.** None was tried. Smaller frames would pass the test but not keep the promise: with frames of 4 KiB, 129 pieces exceed it again, and a piece may have one byte.
No reader can verify a piece without its frame. So an overwrite would have to repack its surroundings before it is acknowledged, whenever they have become too costly, also while repacking is paused.

**Tests.** `TestASmallReadOfOverlappingWritesFetchesLittle` is expected to fail.
