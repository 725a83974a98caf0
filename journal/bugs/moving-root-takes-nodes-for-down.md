# A sound node is taken for down while the root group moves (open)

**Found by** the simulation, seed 52000410 of `TestReshaping`, one of 500 new ones.

**How it shows.** A voter of the root group was dead and being replaced, a new meta node took the lead, and its voters changed three times within three seconds. Five seconds after it had begun to lead, it marked meta-4 as down, which no fault had touched.

**Cause.** Not found. Probably that node knew only the former replicas. The seed still fails, for another node, if the heartbeats around the leader poll as they used to.

**Fix.** None was tried. The run ends at that check, so it says nothing about what follows. A node that is taken for down counts again with its next heartbeat.

**Tests.** `TestNoSoundNodeIsTakenForDownWhileTheRootGroupMoves` is expected to fail.
