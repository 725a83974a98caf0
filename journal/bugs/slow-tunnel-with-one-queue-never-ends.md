# Behind a slow tunnel with one queue, `quarry append` never gets past a portion (open)

**Found by** a tester of [the fix for slow tunnels](slow-uplink-append-never-ends.md), on real processes, with a relay that models such a tunnel. It is what that fix has left.

**How it shows.** At 1 Mbit/s with a shared queue of 2 MB, the same portion is sent again and again. With 512 KB it gets through.

**Cause.** The probe waits behind the body, so the gateway looks frozen.

**Fix.** None. The first form of that fix was more patient with probes, and [kept clients at gateways that were cut off](stall-makes-later-hangs-last-minutes.md). Smaller portions after a stall were not tried.

**Tests.** `TestABodyThatIsSlowInATunnelWithOneQueueGetsThrough` is expected to fail.
