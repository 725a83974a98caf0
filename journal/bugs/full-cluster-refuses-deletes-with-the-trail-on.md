# A full cluster refused deletes until the trail was off

**Found by** an outside test of full disks.

**How it showed.** Each delete got 503, as its line found no room.

**Cause.** The trail was written like any user's log.

**Fix.** While the line of a delete or of an admin's change is waiting, the trail goes on into the stores' emergency space. Other recorded changes are refused at once, so that no key can use that space up by repeating one.

**Tests.** `TestAFullClusterTakesDeletes`.

**Cost.** About 600 bytes of the emergency space for each delete.
