# A suspended gateway refused its first late requests, and carried out the rest

**Found by** [a review of the first fixes](../bugs-found-by-review.md#the-first-fixes-read-afresh-and-against-each-other).

**How it showed.** An independent review suspended a gateway's virtual machine for 16 minutes, with old puts in it. The first 125 were refused as too late.
The next replaced a newer version with the old one.

**Cause.** No clock of such a machine shows the pause, so a request is dated by what the gateway had heard of the shard's time before it came.
The gateway kept the last 128 readings, and each refusal is one. So did each append of one late batch push a reading out.

**Fix.** Readings are kept by age, for as long as the longest term. One that follows the last within a second, and agrees with it, only corrects it.

**A relative.** Two refusals from one entry of the log tell the same time, which passed for [a clock that stands still](set-back-clocks-admit-late-requests.md).
A put that then waited for a second, and whose sender had not stayed for the answer, was dropped in favour of an *earlier* one. Two reviews found that. The time must now have stayed for half a second.

**Tests.** `TestAllRequestsOfASuspendedGatewayAreLate`, `TestOthersRefusalsDropNoLatestRequest`.

**Cost.** A process keeps about 300 readings for each shard, which is 10 KB, and not 128.
