# The Go client spreads over the gateways

**Problem.** On [slow machines](slow-machines.md) the benchmark met its p99 only because its driver weighed the gateways by their latency. The public
client stayed with one gateway until that failed, and took 15 s to notice a frozen one. So the figures described a client that nobody had.

**One mechanism.** The driver's choice moved to `client/balance`, and both use it. It is a public package because the client may import nothing under `internal/`.
Moved as it was, it would have made the client worse. These faults were found by reading, and none was measured first:

| the driver's rule | what it would have done to the client | now |
|---|---|---|
| a failed gateway is tried again after 1 s | a lone writer waits 15 s at a frozen gateway, writes for a moment, and waits again | a gateway comes back only when it has answered a probe |
| the same | a gateway that is cut off from its cluster answers probes, and refuses requests after a long wait | it rests ten times as long as its failure took |
| equal gateways take turns | every client meets every frozen gateway, and a lone writer keeps a connection to each | equals are tried in one order, which each client draws |
| slow means above the upper median | of two gateways, neither is ever slow | the lower median, of those that have answered |
| an answer moves the estimate by 1/32 | it takes about 170 answers to get from 1 ms to 200 | the first answers, and rare ones, move it by up to a half |

**Leaving a frozen gateway sooner.** A shorter timeout would also cut off requests that wait for a new leader, and send them again just when the cluster has least
to spare. Hedging every slow request has the same fault. So after half a second the client probes the gateway and one other, and leaves only if the other alone
answers within a second. The second probe keeps a client with a saturated or broken link from cancelling its own requests.

A follower had no timeout at all, since a quiet file looks like a frozen gateway: it would have waited for ever. It now uses the same probes.

`TestAppendsSpreadOverTheGatewaysAndLeaveAFrozenOne` freezes each of two real gateways in turn. With the probes switched off, its appends were still waiting after three minutes.
The driver's behaviour on slow machines was not measured again after these changes.
