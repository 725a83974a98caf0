# A presigned put ignored an unsigned `x-amz-content-sha256`

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** A body that did not match it was stored, and so was the framing of one in `aws-chunked`.

**Cause.** Only the value in the signature was looked at.

**Fix.** If that leaves the body unsigned, the header counts.

**Tests.** `TestAPresignedPutIsHeldToAnUnsignedSHA256`.

**Cost.** None.
