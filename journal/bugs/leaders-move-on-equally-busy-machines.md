# Leaders kept moving on machines that were equally busy, or far apart

**Found by** a run on one cell of separate machines, where they changed 22 times in nine minutes.

**Cause.** A leader was compared with its followers at one moment, though it has more to do and the hosts' bursts take turns. Each node found out by itself that one leader was too few, and tried again after 30 s. A round trip of over 5 ms counted as a strain.

**Fix.** [One judge of who leads](../one-judge-of-who-leads.md).

**Tests.** `TestLeadersStayOnMachinesThatAreEquallyJittery`, `TestDistanceBetweenZonesMovesNoLeader` and `TestACellRemembersThatOneLeaderWasTooFewUntilItsLoadFalls`.

**Cost.** Under load, each meta node sends each peer about three more messages a second.
