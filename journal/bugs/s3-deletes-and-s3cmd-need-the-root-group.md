# S3 deletes and s3cmd need the root group

**Found by** an outside test of S3 and keys.

**How it showed.** With only the root group down, `DeleteObjects`, `HeadBucket` and `GetBucketLocation` got 503. s3cmd sends the last before any read.

**Cause.** They always asked the root group whether the bucket exists.

**Fix.** Once that group is known to be down, they go by the gateway's roster, as the HTTP API's `HEAD` does. A bucket that is missing there still gets 503.

**Test.** `TestAKnownBucketIsFoundWhileTheRootGroupIsAway`.
