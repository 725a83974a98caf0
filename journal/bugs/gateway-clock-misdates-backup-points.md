# A gateway's clock misdated a backup's points

- **Found by** an outside test of the fix for [a backup's wrong clock](backup-points-keep-a-wrong-clock-for-good.md), before its release.
- **It showed:** With one gateway two hours slow, `prune --keep 1h` deleted points that were seconds old.
- **Cause:** The backup believed the `Date` header, which is the gateway's own time.
- **Fix:** The gateway tells the shards' time in a header of its own. Without that, the host's clock stands.
- **Test:** `TestAGatewaysOwnClockIsNotTheClusters`.
