# S3 ignored a checksum's header in three requests

**Found by** [the check of the promises on dc6b631](../fault-runs.md#the-rest-of-the-promises-on-dc6b631).

**How it showed.** The beginning of an upload with a wrong `x-amz-checksum-crc32` got 200, and so did a rename with `x-amz-checksum-algorithm: BOGUS`. No `x-amz-` header may be ignored.

**Cause.** Every `PUT` and `POST` was taken to heed the algorithm, and each without a source the checksum. A rename, the copy of a part and the beginning of an upload have no body to check.

**Fix.** Those headers get 501 where there is no body. A copy and the beginning of an upload, which do heed the algorithm, list it in their routes.

**Tests.** `TestAChecksumThatNothingWouldHeedIsRefused` in test/s3.

**Cost.** A client that sends such a header is now refused. The AWS SDK for Go and minio-go do not in any test.

**Review.** An independent review ran the AWS CLI and rclone, and uploads, copies and copied parts with several checksums from the AWS SDKs for Go (S3 1.119.7) and JavaScript (3.1200.0) and from minio-go. The fix refused none of them.
By its source, which was read and not run, AWS's C library passes a large copy's `x-amz-checksum-algorithm` on to the parts, and the fix refused that. A copied part may now name its upload's algorithm,
which it has always used, and no other: `TestACopiedPartMayNameTheChecksumOfItsUpload`. minio-go's put of unknown length with a whole-object CRC gets 501 for `x-amz-checksum-type` on its parts, a header that 0742b95 did not take there either.
