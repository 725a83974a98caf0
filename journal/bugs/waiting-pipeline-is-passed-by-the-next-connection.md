# A pipeline that waited for its turn was passed by the next connection

**Found by** an outside test of the order of appends. 2bcc5d75 has it too.

**How it showed.** A client sent 30 appends on one connection, 10 on the next and one on a third, and closed its half of each. The last landed among the ten, in 10 of 10 files.

**Cause.** A connection counted as a pipeline only once the body of its first write had been read. That write was still waiting, so the third connection waited for it alone.

**Fix.** A first write also looks for earlier first writes that were read together with a further request.
Listing those as pipelines at once was rejected: the deletes of an older pipeline would then have let them go first.

**What remains.** A first write in chunks, or one that fills the buffer, does not show what follows it. That is among [the bounds](unawaited-order-has-bounds.md).

**Test.** `TestAWriteWaitsForAPipelineThatHasNotBegun`.
