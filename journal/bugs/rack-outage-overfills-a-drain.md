# A rack's outage during a drain filled the cluster

**Found by** [an earlier review](../bugs-found-by-review.md), which left it. The review of 0742b95 listed it again.

**How it showed.** A rack was down for five minutes during a drain. Stripes were rewritten as copies of twice the size, the
stores filled up, and the drain never ended.

**Cause.** The drain counted stores that had been down for a minute as gone, though its room had been checked with them.

**Fix.** During a drain, an outage turns stripes into copies only if all stripes would fit as copies on the stores that are
up. Otherwise the drain waits.

**Tests.** `TestARacksOutageDuringADrainDoesNotFillTheCluster` in `maintenance/members`, with outages of five and fifteen
minutes.

**Cost.** In that case the stripes lack fragments, and the status says so, until the stores are back or replaced, or the
drain is called off.

**Review.** With the fix taken out, the outage of fifteen minutes fails the test. That of five minutes passes.
