# With one meta node down, a restarted leader with a wrong clock stopped all writes

- **Found by** an outside test of wrong clocks, on real processes.
- **It showed:** Appends got 503 until an operator acted, though the third node knew the time.
- **Cause:** Only a leader's heartbeats carried the agreed time.
- **Fix:** A follower answers a heartbeat that lacks it with its own. The field exists in version 11, whose leaders take it too.
- **Test:** `TestAFollowerTellsARestartedLeaderTheTime`.
