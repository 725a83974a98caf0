# A pipeline that had to wait was dated to its connection's idle time

**Found by** a tester of the fixes for [HTTPS](tls-request-is-dated-by-its-clients-leaving.md) and for [pipelines](pipelined-put-is-still-dated-by-later-bytes.md), which had caused it, on real processes.

**How it showed.** A client pipelined 40 puts on an idle connection and closed its half. They waited 8 s behind a slow download. Nearly all were dropped for writes that had been acknowledged 3 s before they were sent.

**Cause.** The gateway remembered for only 6.4 s when it had been running, and asks that when a request's turn comes. So it took all the connection's idle time for a pause.

**Fix.** It remembers twenty minutes. A request that has waited for ten is too old anyway.

**Tests.** `TestARequestThatWaitsForItsTurnIsNotDatedToItsConnectionsIdleTime`.

**Cost.** Less than a megabyte for each listener.
