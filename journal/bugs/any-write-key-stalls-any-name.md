# A key for one bucket could stall the writes to any name

**Found by** a tester of the fix of [slow-round-trips-blur-the-order](slow-round-trips-blur-the-order.md), on real processes. That fix had caused it.

**How it showed.** A key made a file in its own bucket whose name had the same XXH64 as the victim's, and had links from it refused. The victim's writes took up to 16 s each.
A key could also take all 256 barriers of a shard, so that others got none.

**Cause.** A barrier kept only a hash of its name, and one that is easy to invert. The table was filled in the order of arrival.

**Fix.** A barrier keeps the name. In a full table, a new one takes the place of the newest of the bucket that has most.
[Refused links set none any more](barrier-outlives-a-refused-rename.md). In the tester's case the longest write now takes 0.17 s.

**Tests.** `TestABarrierHoldsOffNoNameWithTheSameHash`, `TestOneBucketsBarriersLeaveRoomForAnothers`.

**Cost.** A shard's summary holds up to 256 names, each for about a round trip.
