# Calls to pause and resume repacking starved each other

**Found by** a tester of the fix of [slow-round-trips-blur-the-order](slow-round-trips-blur-the-order.md), on real processes. That fix had caused it.

**How it showed.** Eight clients kept pausing and resuming through two gateways, with fsyncs of 30 ms. 24 of 541 calls got 503, although their clients waited.

**Cause.** Barriers had replaced the long grace, but the switch set none. So a call could lose all of its 16 tries.

**Fix.** The switch has barriers like a name (`switchRepack` in `catalog/late.go`). In the tester's case no call fails now.

**Tests.** `TestPausesOfRepackingStarveNoWaitingOne`.

**Cost.** A call that meets another's barrier tries again after 100 ms.
