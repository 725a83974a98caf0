# A wrong time passed from one group to another

**Found by** the review of 0742b95, which read it in the code and listed it as [a suspicion](../suspicions.md).

**How it showed.** Of four meta nodes two were an hour fast. A group with only one of them followed it, because its two right clocks were 150 ms apart.

**Cause.** If no majority agrees, a group counts on from the last time that a leader announced. A node kept one such time for all its groups.

**Fix.** It keeps one for each group, and a leader announces it in that group's heartbeats.

**Tests.** `TestAGroupDoesNotTakeAnothersTime`.

**Cost.** Ten bytes in each heartbeat instead of nine in each envelope, which changes the protocol.
