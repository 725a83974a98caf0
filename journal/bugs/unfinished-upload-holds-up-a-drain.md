# An unfinished upload held up a drain for as long as its client liked

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** A client sent 17 MiB, and then a byte every ten seconds. The stores of its first chunks stayed `draining`.

**Cause.** An upload's slabs stay open until its commit, and an open slab cannot move.

**Fix.** Every 30 s in which bytes arrive, the gateway writes the chunks on draining stores again, for up to five seconds, and lets go of the old ones.

**Tests.** `TestAnUnfinishedUploadHoldsUpNoDrain` in `maintenance/repair`.

**Cost.** A long upload waits for its writes in progress every 30 s, and is slower by up to a sixth while it has chunks on a draining store.

**Review.** An independent review read the change, and found no fault. The chunks are collected in their order, a failure is kept until the body's end, and the rewrite waits for no permit that its own upload holds.
