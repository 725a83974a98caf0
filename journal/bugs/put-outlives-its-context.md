# `File.Put` did not end with its context

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A put whose source blocked, such as an idle pipe, went on waiting after its context had ended.

**Cause.** The source was read directly, by the caller or by the transport, which waits for that read.

**Fix.** A source that is not in memory is read in a goroutine that the put can leave behind.

**Tests.** `TestAPutEndsWithItsContextWhileItsSourceBlocks`.

**Cost.** One more copy of a stream in memory. A read that was left behind still takes bytes from the source.

**Review.** Its test fails without the fix. A long source that can seek, such as an object of another store, still held the put while its `ReadAt` blocked. It is now read
in the same way, unless it is a file or in memory (`TestAPutEndsWithItsContextWhileASourceThatSeeksBlocks`).
