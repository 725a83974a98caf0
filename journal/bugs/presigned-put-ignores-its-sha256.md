# A presigned put ignored an unsigned `x-amz-content-sha256`

**How it showed.** A body that did not match it was stored, and so was the framing of one in `aws-chunked`.

**Cause.** Only the value in the signature was looked at.

**Fix.** If that leaves the body unsigned, the header counts.

**Tests.** `TestAPresignedPutIsHeldToAnUnsignedSHA256`.

**Cost.** None.
