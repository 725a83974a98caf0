# Shards stay stopped after an old meta disk and a lost store (open)

**Found by** new seeds of the simulation: 990141 of `TestReshaping` and 990115 of `TestUpgrading`, two of 234.

**How it shows.** Ten minutes after the faults, two shards still have no leader. Their candidates keep logging that a meta node's identity "has seen later changes".
In both seeds a store of the panel was lost for good. In the second, the root group waits for its panel too.

**Cause.** Not traced. With a mark ahead of all logs, a group rightly waits for every store of its panel, and so for the lost one. The simulated operator runs `quarry recover` if the status says so.
By reading, the marks' objection outranks that reason in the status, so the operator is told of an old copy instead. The seeds were not run on older code.

**Fix.** None was tried.

**Test.** `TestALostStoreBesideAnOldMetaDiskStopsNoShardForGood`, which is expected to fail.
