# A flood of idle connections could close a scrape of the metrics

**How it showed.** `TestStrangersCannotUseUpANodesFileDescriptors` failed once on a starved machine: a store's `/metrics` ended without an answer.

**Cause.** By reading: a request without a key counts among the idle connections of its address, the oldest of which is closed for each new one. A store keeps 256, so a flood
replaces them all in the time that a slow scrape takes.

**Fix.** A scrape counts in a group of its own once its head has been read.

**Tests.** `TestAFloodOfIdleConnectionsDoesNotCloseARequestThatIsSetApart`.

**Cost.** None.

**What remains.** Until its head is read, a connection cannot be told from the flood's.
