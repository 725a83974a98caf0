# A gateway that reached one meta node lost a shard for good

- **Found by** a run on real processes that was [never traced](removed-meta-nodes-vouch-for-each-other.md). The same story in the simulated rig showed it in 7 of 12 runs.
- **It showed** as writes to one shard that failed after ten seconds each, for as long as the gateway ran.
- **Cause:** two leaders were out of reach, and the gateway had found a detour to one. After each failure at the other it asked the next replica in turn, which was that first one.
  Its answer named the leader, but a node behind a detour could not be a detour itself, and the third replica was never asked.
- **Fix:** the gateway then goes through the node that forwards to that replica.
- **Cost:** none.
- **Test:** `TestAGatewayThatReachesOneMetaNodeFindsAWayToEveryLeader`.
