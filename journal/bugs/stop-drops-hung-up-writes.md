# An orderly stop dropped writes whose clients had hung up

**Found by** trying [a suspicion](../suspicions/order.md) on a real cluster.

**How it showed.** 1,000 appends were sent, each on a connection that was then closed, and the gateway got SIGTERM. In four runs 497 to 994 were stored, three times with holes.

**Cause.** The stop closed the listener on its backlog, and took each connection whose head had not been parsed yet for an idle one.

**Fix.** The backlog is accepted once more, and a request whose client is known to have left is still begun during the stop's first second. All 1,000 were then stored in four runs.
A client that stays learns of the stop from its connection's end, as before. A stop takes no longer than it did, so what is unfinished after two seconds is still dropped.

**Test.** `TestAServerThatStopsCarriesOutTheWritesInItsBacklogWhoseClientsHaveLeft`.
