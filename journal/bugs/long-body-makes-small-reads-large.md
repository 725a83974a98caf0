# A small read deep in a very long body fetches 8 MiB

**Found by** reading, as a price of the fix of [store-alters-files](store-alters-files.md). Who read it is not recorded.

**How it showed.** The API promises that a read of 64 KiB fetches at most 512 KiB. Beyond the first 64 GiB of one request's body it fetches a whole chunk. Files that were appended, or uploaded in parts, are not affected.

**Cause.** It is a price of [the MACs](store-alters-files.md). The commit of 2 TiB has room for about 100 bytes for each chunk, and a MAC for each frame takes 776. So those chunks have one MAC, and must be read whole to be checked.

**Fix.** None: this is open, and none was built. The promise needs a MAC for at least each 256 KiB, which is 50 MB for such a body, and a command has 28 MiB. Serving those bytes unchecked would let a store alter files again,
which is worse. So the MACs must be committed in several steps, or kept beside the chunks, and either is a new format. No answer is wrong.

**Tests.** `TestASmallReadDeepInALongBodyFetchesLittle`, which is expected to fail.

**Cost.** None.
