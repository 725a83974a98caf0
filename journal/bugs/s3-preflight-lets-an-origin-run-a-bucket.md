# S3 preflight lets an origin run a bucket

**Found by** an outside test of the APIs.

**How it showed.** An allowed origin passed the preflight for `PUT ?lifecycle`.

**Cause.** S3's handler answered preflights for every request that names a bucket.

**Fix.** It refuses those for the requests that run a bucket, as the native API does.

**Test.** `TestCORSRulesAreTheBucketsOrigins`.
