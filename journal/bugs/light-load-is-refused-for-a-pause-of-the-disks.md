# A light load was refused for a pause of the disks

**Found by** an outside test that froze the meta nodes' file system.

**How it showed.** Of 100 appends a second, over a fifth got 429 in a pause of 5 s.

**Cause.** A client's queue for a shard took more than 16 requests that had waited for 3 s for a backlog, whyever they waited.

**Fix.** That number is gone. A shard that has answered nothing for 2 s stands still, and that time does not count. If it has too much to do, its leader says so.

**Tests.** `TestAHundredAppendsASecondOutwaitAPauseOfAllDisks`.

**Cost.** None seen. A starved shard makes 6,097 files in the minute in which it made 6,103.
