# Over a slow tunnel, `quarry append` never got past one portion

**Found by** a tester of the clients, on real processes.

**How it showed.** Behind a relay with an uplink of 1 Mbit/s, a portion of 3.5 MB was sent again and again, and `quarry put` failed.

**Cause.** The buffers took the whole body at once. The client then saw no progress for 15 s, and called the gateway stalled, though it was still receiving.

**Fix.** For five minutes after a stall, a gateway that answers `/healthz` gets a further timeout for each 128 KiB of a body that may be in buffers (`client/watchdog.go`).

**Tests.** `TestABodyThatIsSlowBehindARelayGetsThrough`. The tester's script passes.

**Cost.** The first attempt is still wasted. In those five minutes, a large request may take 30 s to leave a frozen gateway, not 15.
