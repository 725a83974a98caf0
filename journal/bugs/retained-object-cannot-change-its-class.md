# `aws s3 cp` could not move a retained object of 8 MiB or more to the cold tier

**Found by** an outside test of retentions and backups, on real processes.

**How it showed.** From that size on it copies in parts, and the completion got 403 `retained`.

**Cause.** No name of a retained file could be frozen, even for an upload that only relabels it.

**Fix.** The freeze says that the parts are the object's own bytes, and which headers it is to get. That is judged as `CopyObject` is.

**Tests.** `TestS3GetsRoundNoRetention`.
