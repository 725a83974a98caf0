# With one zone full, the status said that any zone could go

**Found by** an outside test of zones and repair.

**How it showed.** `quarry zone list` called the cluster redundant. Without another zone, every write got 503.

**Cause.** The status counted three stores with room outside each zone, and forgot that a zone takes only two copies. The free space that it reports forgot that too.

**Fix.** Both ask placement: `Gaps` and `Room`.

**Tests.** `TestThereIsAGapExactlyIfSomeZoneCannotBeSpared`, `TestTheRoomIsWhatTheBestPlacementGives`, and `TestShortOfRoom` in the simulation.

**Cost.** None.
