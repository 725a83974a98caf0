# A zone stayed away with most of its stores back

**Found by** an outside test of zones and repair.

**How it showed.** With four of seven stores up, nothing was repaired. In a zone of three, the first store to return got all of the zone's copies.

**Cause.** The wait lasted while over two stores, and over a quarter, were down. The manual says that it ends when most are back.

**Fix.** From version 12 it ends when most are up, and so does a zone's loss. Old logs replay by the old rule.

**Tests.** `TestAZoneIsAwayUntilMostOfItIsBack`, `TestALostZoneOfThreeCountsAgainWithTwo`.

**Cost.** A zone of which half stays down is waited for until `quarry zone lost`, also if it has only two or four stores.
