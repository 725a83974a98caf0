# A small read deep in a very long body fetches 8 MiB

**Found by** reading, as a price of the fix of [store-alters-files](store-alters-files.md). Who read it is not recorded.

**How it showed.** The API promises that a read of 64 KiB fetches at most 512 KiB. Beyond the first 64 GiB of one request's body it fetches a whole chunk. Files that were appended, or uploaded in parts, are not affected.

**Cause.** It is a price of [the MACs](store-alters-files.md). The commit of 2 TiB has room for about 100 bytes for each chunk, and a MAC for each frame takes 776. So those chunks have one MAC, and must be read whole to be checked.

**Fix.** None: this is open. Serving those bytes unchecked would let a store alter files again, which is worse. No answer is wrong.

**An attempt** gave such a chunk one MAC for each three frames, and read it in blocks of that length. With four, a read across a border would fetch over 512 KiB.
The marked test passed. But the commit of 2 TiB grew from 24 to 86 MB, where a command has 28 MiB and a message 64, and `TestTheCommitOfTheLongestBodyFits` failed: the longest bodies could not be stored.
With those limits at 96 and 128 MiB it passed, in 21 s and 1.9 GB where it takes 5 s and 0.9 GB (one run each, on a busy machine).
That was not kept. Every node would have to accept messages of twice the size, and one entry of 86 MB holds up its shard's log for as long as it takes to send and to write.
So the MACs must be committed in several steps, or kept beside the chunks. Either is a new way to commit or to store a body, and neither was built.

**Tests.** `TestASmallReadDeepInALongBodyFetchesLittle`, which is expected to fail.

**Cost.** None.
