# The first write through a distant gateway counted as stalled

**Found by** the test of [a related fix](waiting-write-is-refused-beside-renames.md).

**How it showed.** In simulation, a gateway 300 ms from the meta nodes had been idle for three minutes. Its next put of a busy name got 503. So did a rename, now and then.

**Cause.** Two round trips fell into one step of 1.2 s. The stager opens a slab for many requests at once, and reported to none of them.
The rename was first put down to a redirect, which a trace disproved. Its call had shared a round with another shard's, was a few milliseconds slower, and had to be asked for again.

**Fix.** Work that requests share now reports its steps to each of them (`sender.WithSteps`): the opening of a slab, a round that leaves a commit pending, and a redirect.
A long body's lookup of its shard, and the check of its copies, are steps too.
What takes a fault is still none: a second redirect, or a slab that replaces one with a silent store. Calls in the background no longer carry the request's sender (`sender.Detach`).

**Rejected.** A longer step for a distant gateway. A slow network would then lengthen the stall that goes unnoticed.

**Cost.** Behind a proxy, two delays of under a second each no longer add up to a stall if one of these steps lies between them.

**What remains.** The wait for a place in a batch belongs to the step that follows it. If both take over a second, the write is refused, as promised.

**Tests.** `TestOpeningASlabDoesNotMakeADistantWriterLate`, `TestLostRacesDoNotMakeADistantWriterLate`, `TestALongPutFromAfarIsNotLate`.
Against too many steps: `TestOnlyTheFirstRedirectOfACommitIsAStep`, `TestGoingFromSlabToSlabStallsAWrite`.
