# A slow link sided with one slow clock

**Found by** an outside check of expiries, on real processes.

**How it showed.** The meta nodes restarted, one clock was five hours behind, and another node's packets took 0.9 s. Files were served up to 0.9 s after their expiry, and new ones ended as much too early.

**Cause.** A peer's clock is read when its envelope arrives, so it seems behind by the delay. The middle one of the three readings was the late one, and was told as exact.
A delay is harmless where the request has waited for that link. Here the node with the wrong clock completed every quorum.

**Fix.** A node also keeps the shortest recent round trip to each peer. A clock may be right if a majority could agree with it within their round trips. If such a clock is ahead of the
middle reading by more than the quorum's own round trip, the time has two bounds, as when [two clocks part](two-clocks-part-while-a-node-is-down.md). That also covers a clock that is behind by just the link's delay, with no restart.

**Rejected.** Taking the one clock that a majority could agree with for the exact time would spare the 503. But with two right clocks a little apart, one long round trip would let a fast clock pass for it, and files would be deleted early.

**Cost.** While both faults last, a file gets 503 for the link's delay around its expiry. One that is written then is shown with the earlier expiry, and kept until the later.

**Test.** `TestASlowLinkDoesNotSideWithASlowClock`.
