# S3 ignored a named checksum algorithm in some requests

**Found by** a review.

**How it showed.** A copy with `x-amz-sdk-checksum-algorithm: SHA256` got 200 and another checksum. So did a completion that named another algorithm than its upload had.
No `x-amz-` header may be ignored.

**Cause.** The SDK's header counted as one that only says how a body travels, and a completion read both headers only for its own body.

**Fix.** The two headers mean the same in every request, and must agree. A completion holds them against its upload. A request with no use for them gets 501.

**Tests.** `TestBothHeadersThatNameAnAlgorithmAreHeeded`.

**Cost.** A read, a single delete or a rename with the SDK's header is now refused.
