# Unknown buckets used up a batch's time

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** While the root group was down, two names in unknown buckets took all of a batch's 20 s, and its good
appends that needed a redirect got 503.

**Cause.** The root group was asked once for each such name, one after the other.

**Fix.** A batch asks once, for at most five seconds.

**Tests.** `TestUnknownBucketsDoNotUseUpABatchsTime` in `gateway/files`.

**Cost.** None.
