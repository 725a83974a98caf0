# S3 ignored a checksum's header in three requests

**How it showed.** The beginning of an upload with a wrong `x-amz-checksum-crc32` got 200, and so did a rename with `x-amz-checksum-algorithm: BOGUS`. No `x-amz-` header may be ignored.

**Cause.** Every `PUT` and `POST` was taken to heed the algorithm, and each without a source the checksum. A rename, the copy of a part and the beginning of an upload have no body to check.

**Fix.** Those headers get 501 where there is no body. A copy and the beginning of an upload, which do heed the algorithm, list it in their routes.

**Tests.** `TestAChecksumThatNothingWouldHeedIsRefused` in test/s3.

**Cost.** A client that sends such a header is now refused. The AWS SDK for Go and minio-go do not in any test.
