# A lease that came late knew of no demand to check a long body

**Found by** a tester, by reading, and then shown with commands on a simulated cluster.

**How it showed.** A writer's request for a lease in one shard was held up, while it opened an upload slab that then lost a copy. The request was granted afterwards.
That shard would have taken the body's commit without [another check of its copies](paused-writer-commits-lost-copies.md).

**Cause.** The demand is noted in the writer's lease, so without one it did nothing.

**Fix.** An unforced fence goes before each demand. Where there is no lease it raises the ticket, which voids the request, and a later one opens no earlier slab.

**Tests.** `TestALateLeaseOpensNoDoubtedUpload`.

**Cost.** One more command for each doubted upload slab. No command has changed.
