# A saturated gateway sheds no surge

**Found by** [a benchmark](../coming-back-from-a-stall.md) on a host that withheld five cores.

**How it showed.** The writes waited in the driver, none was refused, and 7 s of backlog shrank by 0.06 s a second.

**Cause.** A surge is told from a pause by how many requests arrive. Once all of the clients' connections are busy, a request arrives only when another is answered, whatever is offered.

**Why it is open.** No fix was tried, for this reason. In the test's story a pause of 0.6 s at 97 % of the capacity leaves 11,600 requests for 8,192 connections, which stay busy for over five seconds more.
Until then the gateway gets the same requests at the same times with the surge and without it. So a rule that refuses some of the surge also refuses the usual load after a pause, which [the limits](../../docs/limits.md#a-surge) rule out.
Only the clients know their backlog, so a fix needs them to report it.

**Tests.** `TestASurgeIsShedThoughTheGatewayWasSaturatedBefore` is marked.
