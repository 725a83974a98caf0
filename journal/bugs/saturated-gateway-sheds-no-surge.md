# A saturated gateway sheds no surge

**Found by** [a benchmark](../coming-back-from-a-stall.md) on a host that withheld five cores.

**How it showed.** The writes waited in the driver, none was refused, and 7 s of backlog shrank by 0.06 s a second.

**Cause.** A surge is told from a pause by how many requests arrive. Once all of the clients' connections are busy, a request arrives only when another is answered, whatever is offered.

**Why it stayed open.** In the test's story a pause of 0.6 s at 97 % of the capacity leaves 11,600 requests for 8,192 connections, which stay busy for over five seconds more.
Until then the gateway gets the same requests at the same times with the surge and without it. So a rule that refuses some of the surge also refuses the usual load after a pause. Only the clients know their backlog.

**Fix.** That price is now paid. A queue that has stood for 3 s, and is not served a tenth faster than the usual rate, [is shed](../surges.md#the-second-shedder). So a gateway that usually runs at over 90 % of its capacity
may refuse what is left of a pause's backlog by then.

**Tests.** `TestASurgeIsShedThoughTheGatewayWasSaturatedBefore`, `TestAClusterThatHasBecomeTooSlowIsShed`.

**It is open again, in a narrower form.** [A second look](../surges.md#a-queue-that-was-learnt) showed that the fix missed any queue that the clients' connections keep under 2.5 times the usual latency.
Such a queue is now probed if it takes over 100 ms. A shorter one is still missed: `TestAShortQueueIsShedThoughItsClientsFallBehind` has 2,048 writes in flight at 41 ms, and its clients fall 12 s behind without a refusal.

**Closed.** Any crowd whose writes take 1.5 times their usual latency is now [probed](../overload.md), however short that is, and that test passes. A gateway still refuses nothing where fewer writes in flight would also serve fewer.
