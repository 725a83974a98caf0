# Behind haproxy, a follower stayed silent once its gateway froze

- **Found by** an outside test of the command line.
- **It showed:** `quarry tail` printed nothing for 100 s.
- **Cause:** A silent follow lasted while `/healthz` answered, and the balancer sent that probe to another gateway.
- **Fix:** A follow or a search that has had no heartbeat for 15 s is resumed. haproxy.cfg ends the connections to a dead machine by TCP keepalives. `fsck` and `repack` have no heartbeats, and still wait behind a balancer for a gateway that is frozen.
- **Test:** `TestAFollowWithoutHeartbeatsIsResumed`.
