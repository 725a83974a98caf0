# A long copy's error crashed boto3

- **Found by** an outside test of S3's tools.
- **It showed:** botocore 1.29 raised `Invalid timestamp "never"` in place of a `ClientError`.
- **Cause:** An error behind a 200 had a `LastModified` that is no time, so that older minio-go would fail. botocore reads a 200 as a result first.
- **Fix:** Only minio-go gets that field. That botocore still drops such an error's code, so it gets the 200 only after 48 s, which is within its default timeout. Repeated `100 Continue` would have kept the true status for good, but some proxies take it for the answer.
- **Cost:** A botocore client with a read timeout under 50 s times out on a copy that takes longer.
- **Test:** `TestAFailureKeepsItsStatusUnlessItIsLate` and `TestBotocoreGetsAFailuresOwnStatusForLonger`.
