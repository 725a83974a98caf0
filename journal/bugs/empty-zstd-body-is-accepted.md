# An empty body passed for zstd

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** An append with `Content-Encoding: zstd` and no bytes got 200 and made the file. With gzip it got 400.

**Cause.** The decoder takes no input for no frames.

**Fix.** No bytes are a damaged body in any encoding.

**Tests.** `TestNoBytesAreNoEncodedBody`.

**Cost.** A client whose compressor makes no frame of no input gets 400 for an empty append.
