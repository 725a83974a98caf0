# `s3cmd modify` got 501 for an object that expires

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** s3cmd sends back the headers that it was given, and the copy was refused.

**Cause.** `x-amz-expiration` counted as a setting that Quarry lacks.

**Fix.** A copy accepts it. It only describes, as in S3; a copy onto itself keeps the expiry. Other requests still get 501.

**Tests.** `TestACopyMayRepeatItsSourcesExpiration`.

**Cost.** None.
