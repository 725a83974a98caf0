# A gateway that could not reach the root group said that a bucket did not exist

**Found by** the review of 0742b95.

**How it showed.** After a power cut a gateway was back before the root group, and answered 404 for the bucket `logs`. So `quarry append logs/system` quit, and
`quarry append logs --split` took `logs` for a key and wrote to the bucket `default`.

**Cause.** `FindCached` turned any failure to ask the root group into `no_such_bucket`. And a node did not save its roster when a bucket was made.

**Fix.** Only the root group can say that a bucket does not exist. If it does not answer, the gateway answers 503, and the client waits.
A node also saves its roster, within a second, when the buckets or their rules change.

**Tests.** `TestOnlyTheRootGroupDeniesABucket` in internal/gateway/buckets.

**Cost.** While the root group is down, a command that names a file without a slash waits, as nobody can tell whether that name is a bucket. `default/NAME` works.
Each node writes one small file after a change of buckets or rules.

**Review.** The reproduction passes. Every other place that says `no_such_bucket` was read, and none turns a failure to ask into it.
