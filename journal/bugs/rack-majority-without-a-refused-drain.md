# One rack had most replicas, and the status said healthy

**Found by** a tester of [the fix for drains](drain-gives-one-rack-the-majority.md), on real processes.

**How it showed.** After `quarry node replicas 5`, or the removal of a meta node that was down, the loss of one rack stopped every group.

**Cause.** The status named slabs that depend on one rack, but no groups.

**Fix.** It names them, if the meta nodes stand in three racks or more. Both commands are still allowed.

**Tests.** `TestGroupsThatWouldStopWithOneOfThreeRacksAreNamed`.

**Cost.** Such a cluster is not healthy until it has another meta node, or three replicas.
