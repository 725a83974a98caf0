# A paused follower held all turns for snapshots

**Found by** an outside reading of the Raft host, and then by a test.

**Cause.** A node sends four snapshots at once. Those that waited for a follower which had since been paused each took a turn for ten seconds, so with 256 shards another follower's could wait for ten minutes.

**Fix.** A snapshot whose follower has been silent for two seconds gives its turn back at once.

**Test.** `TestASnapshotForAFollowerThatHasFallenSilentTakesNoTurn`.

**Cost.** None.
