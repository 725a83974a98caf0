# While one zone was away, a drain could empty another

**Found by** an outside test of zones and repair.

**How it showed.** The drain of a zone's last store succeeded, the wait for the absent zone ended, and all copies went to the third.

**Cause.** The guard counted only the nodes that were up, so it was off just when no zone could be spared.

**Fix.** `placement.CheckChange` refuses a plan that opens a gap, among the nodes that stay or among those that are up. That also refuses to leave two stores outside a zone. From version 12 the command carries what it was judged on, so two drains at once cannot both count on the same node.

**Tests.** `TestNoChangeThatIsAllowedCostsAZoneWhateverIsDown`, `TestAZoneThatIsAwayLiftsNoGuard`, `TestTwoDrainsAtOnceAreJudgedTogether`.

**Cost.** The last nodes of a zone that is away can be drained only after `quarry zone lost`.
