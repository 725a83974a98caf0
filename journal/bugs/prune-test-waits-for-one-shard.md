# The test of a prune in a full bucket failed by chance

- **Found by** an outside run of CI.
- **It showed:** Its prune succeeded in 16 of 80 runs.
- **Cause:** It waited until one shard refused a write, and each shard hears of a full bucket by itself.
- **Fix:** `WaitFull` waits for names in every shard.
- **Test:** `TestAPruneInAFullBucketSaysHowMuchRoomItNeeds`.
