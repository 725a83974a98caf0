# Over a slow tunnel, `quarry append` never got past one portion

**Found by** a tester of the clients, on real processes.

**How it showed.** Behind a relay with an uplink of 1 Mbit/s, a portion of 3.5 MB was sent again and again, and `quarry put` failed.

**Cause.** The buffers took the whole body at once. The client then saw no progress for 15 s, and called the gateway stalled, though it was still receiving.

**Fix.** In the attempt after a stall, a gateway that answers `/healthz` gets a further timeout for each 128 KiB of a body that may be in buffers (`client/watchdog.go`).

**Tests.** `TestABodyThatIsSlowBehindARelayGetsThrough`. The tester's script passes.

**Cost.** Over such a link, each large body's first attempt is still wasted. The first form of this fix had [a bug of its own](stall-makes-later-hangs-last-minutes.md).
