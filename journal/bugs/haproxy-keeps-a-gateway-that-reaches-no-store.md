# A gateway that reached no store stayed ready

**Found by** an outside test of the clients.

**How it showed.** haproxy kept its clients on a gateway that was cut off from the stores, and all their puts failed.

**Cause.** `/readyz` asked only whether a shard answers.

**Fix.** It also pings three stores, and the others if those are slow. A long call of the last second counts as an answer. A gateway that reaches some, but too few for a write, asks up to three other gateways, and stays ready unless one of them can write.
So where none can, all go on serving reads. That question needs version 12. Before the upgrade is finished, one store will do.

**A bug of the fix.** The gateway that can write may stand behind no balancer, or another. haproxy then had no server, though its own could read. A gateway cannot know that, so `haproxy.cfg` now falls back on those that pass `/readyz?reads`.
A gateway without metadata also said that it could write.

**Tests.** Those in `node/readiness_stores_test.go`, one of them for every pair of counts of stores that two gateways reach.

**Cost.** Three small calls for each probe, at most four times a second. A balancer without the fallback loses reads if all its gateways cannot write and a foreign one can.
The pings are small, so they do not show a link that drops only large packets.
