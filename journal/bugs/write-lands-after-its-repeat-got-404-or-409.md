# A write landed after its repeat got 404 or 409

**Found by** an outside test of the order of requests.

**How it showed.** An attempt lay in a paused gateway. Its repeat was refused through another, the cause ended, and the first attempt landed: in 23 of 3,109 such repeats under random faults.

**Cause.** Only a 412 left a record in the shard. A missing bucket was refused without asking any.

**Fix.** From version 12 on, a shard remembers each refused attempt, and counts that as a later write against earlier attempts with the key ([the design](../one-age-for-a-request.md#a-refusal-is-a-later-write)).

**Tests.** `TestNoAttemptLandsAfterItsRepeatWasRefused`, `TestAKeyCanBeUsedAgainRightAfterItsRefusal`, `TestNoDeleteOfABucketLandsAfterItsRepeatWasRefused`.

**Cost.** A refusal leaves a receipt, as a success does. For some seconds after it, each write in that shard probes the index of refusals. A keyed write to a missing bucket takes one commit, and gets 503 if that fails.
