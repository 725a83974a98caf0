# A node that had dropped its replica kept a recovered shard from starting

- **Found by** an outside test of recoveries with ten meta nodes.
- **It showed** when one meta node kept its newest folder and the others went back to a copy. One shard said for good that this node "does not answer". Random stories in the simulated rig ended so in 12 of 48.
- **Cause:** the node had left that shard since the copy, and dropped its replica. The recovered roster gave it no vote there, and the two restored replicas are no quorum without it.
  [The earlier fix](newer-folder-makes-a-recovery-drop-a-shard.md) let only a replica ask for its own vote back, and this node had none.
- **Fix:** a replica also asks for a voter that answers and has nothing of the shard. That node then votes as an empty one. The guard is the same: all holders answer, and none knows the group without that voter.
- **Checked** with 280 random stories of 4 to 10 meta nodes, three or five replicas, outages, drains, and up to all but two newer folders. All ended healthy.
- **Cost:** none. It needs version 10.
- **Test:** `TestARecoveryGetsTheVoteOfANodeThatHasDroppedItsReplica`.
