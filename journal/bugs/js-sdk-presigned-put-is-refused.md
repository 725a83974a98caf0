# A presigned PUT from the AWS SDK for JavaScript gets `BadDigest`

**Found by** a tester of the clients, on real processes.

**How it showed.** With the SDK's default settings each upload to a presigned URL got 400, with a message that blamed the body.

**Cause.** The SDK signs the checksum of an empty body into the URL, and Quarry holds the real body against it.

**Fix.** The refusal stays, because Quarry promises to ignore no parameter, and the signer may really mean an empty body. AWS ignores a checksum in the query, according to
localstack/localstack#12169 and aws/aws-sdk-go-v2#2610, which reports that as a bug; some other reports say that it refuses too. We have not tried it.
The error and docs/s3.md now name the setting that avoids it, `requestChecksumCalculation: 'WHEN_REQUIRED'`.

**Tests.** `TestTheChecksumOfAnEmptyBodyIsRefusedWithTheSettingThatAvoidsIt`.

**Cost.** None.
