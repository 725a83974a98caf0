# The audit trail tried one stopped shard after another

**Found by** an outside check of histories.

**How it showed.** With one of two cells paused, 18 of 81 deletes in the other got 503, as their lines were not written in ten seconds.

**Cause.** After a silent append the trail drew another shard by lot. It avoided only the last one, and those that had failed for four seconds. Its patience doubled from two seconds,
so three bad draws outlasted a change's wait. That needs no load, and the code is the same in c42108a5.

**Fix.** After a silent append the gateway sends all other shards a command that changes nothing, and begins the next file in the first that answers.

**Tests.** `TestTheTrailFindsTheFewShardsThatStillRun`. Without the fix its six deletes took 2, 2, 6 and 6 s, and two failed. Now each takes 2 s.

**Cost.** One small commit in each shard for each silent append, and up to two seconds more between tries if no shard answers.
