# S3's reads let a stored page run script

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** Stored HTML ran its script when it was opened by a presigned URL. Behind a balancer that serves both APIs under one name, it could have read the console's token.

**Cause.** Only the HTTP API sent `Content-Security-Policy: sandbox` and `nosniff`.

**Fix.** S3's `GET` and `HEAD` send both.

**Tests.** `TestAStoredPageCannotRunScript`.

**Cost.** A page that is served through S3 can no longer run script.
