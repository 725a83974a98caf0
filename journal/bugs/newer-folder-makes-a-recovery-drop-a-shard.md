# A newer folder made a recovery delete a shard

- **Found by** an outside test of recoveries with ten meta nodes.
- **It showed** when one member of the root group kept its newest folder, and the others went back to a copy from before some moves. A shard's replicas were deleted, or it never started.
- **Cause:** the recovered roster had the placement from after the moves. On its word alone, the shard's old holders gave up their votes and dropped the only replicas.
- **Fix:** a node drops a replica that takes itself for a voter only once a holder says that it leads the group without that node. In a recovery, a replica that is still needed has the roster list it as leaving, so it votes, and the move is made again.
- **Rejected:** a vote that lasts only as long as the recovery. A restart in the middle of the move would stop the shard again, and the node could be removed while it was needed.
- **Cost:** one call to each holder before a drop. Both parts need version 10.
- **A second cause** [left a shard stopped](dropped-voter-stops-a-recovered-shard.md).
- **Test:** `TestARecoveryFindsAShardWhereItWasBeforeTheRostersMoves`.
