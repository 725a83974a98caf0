# Slow round trips blurred the order of requests

**Found by** a review of the fix of [set-back-clocks-admit-late-requests](set-back-clocks-admit-late-requests.md).

**How it showed.** In 17 of about 2,400 random rounds of [a review](set-back-clocks-admit-late-requests.md), a put whose sender had left undid one that had come 30 to 150 ms after it. Every clock was right, and messages
were delayed by up to 100 or 500 ms. [The API](../../docs/api/order.md#late-requests) counts only requests within some tens of milliseconds as simultaneous.

It needs no restart and no second gateway. With 150 ms each way, and the abandoned put held up until the later one had been **acknowledged**, the file went back:

| the link had been slow for | undone if this much later | safe if this much later |
|---|---|---|
| a moment | | 10 ms |
| 40 seconds | 100 ms | 200 ms |
| 150 seconds | 280 ms | 350 ms |

Answers to commits that take 300 ms do the same, with a span that grows half as fast. On a fast link 10 ms were always safe. A client that still waits has no order to lose, and an append undoes nothing.

**Found by** that review. Its relatives below were found while fixing it.

**Cause.** A gateway knows a shard's clock only to within a round trip (`meta/shardtime.go`). A write was dated by the earliest time that it may have begun, and a sender by the latest at which
it may have been there. So within the span between the two, the abandoned request passed. It also passed after a short setback of the clocks, after the other gateway's virtual machine had been suspended,
and within the grace of up to two seconds that a waiting sender got on a busy file, if it left just then.

**Fix.** A request passes a write only if it is shown to be the later one (`catalog/late.go`). An estimate of the shard's clock can refuse a request, but never lets one pass.

- A file, a part and a tombstone remember the process that took their last write, and its own clock. So two requests through one gateway have an exact order, on any link.
- Another gateway's write passes if it began by a time that this gateway had really heard. If not, the refusal says how long ago it began at least, as it did only after a setback.
  If that leaves the order open, the gateway asks for the shard's time without a commit. So slow disks do not count, only the network.
- A write's date is the latest at which it may have begun, by its gateway's estimate and by its age.
- A sender is presumed to stay for 20 ms at most. Instead, a request that is refused twice sets a barrier on its name and file, and writes that begin after that wait for it (`catalog/barriers.go`).
  The root group does the same for a subject.

In 400 random rounds each with up to 100 and 500 ms on every message, and 30 to 150 ms between two puts, an abandoned put undid 8 and 76 of 200 later ones. Now it undoes none.

**Attempts that were not kept.** Taking the middle of the span for both dates is wrong whenever one way is slower than the other. Barriers that held off all other writes, and not only newer ones,
made contenders take turns: with 32 of them and commits of 50 ms, appends waited for up to 7 s, and with 300 ms some writes got 503.

**What remains, and why it must.** Between two gateways, an abandoned request is dropped if the order stays open, although it may have been the later one. In those rounds that befell 13 and 88 of 100 such puts,
and none of those through one gateway. With up to 10 ms on each message it befell none.

Take a run in which a gateway's messages need 300 ms to the shard and none back, and its abandoned put came 100 ms before another gateway's. Move all that happens at that gateway 300 ms later.
Now the way back is the slow one, and the put came 200 ms after the other. Every node sees the same messages at the same readings of its own clock, so it decides the same, and is wrong in one of the two runs.
Only the gateways' wall clocks differ, and the guarantees let those decide nothing. So one loss must be chosen, and it is the request that nobody was told had succeeded.
The root group has always chosen so.

**Tests.** `TestAnAbandonedPutUndoesNothingOverASlowLink`, `TestAnAbandonedRequestUndoesNothingThatAnotherGatewayTook`, `TestAnAbandonedPutUndoesNothingThatASuspendedGatewayTook`,
`TestAbandonedPutsKeepTheirOrderOverALopsidedLink`, `TestAPutThatIsGivenUpBetweenItsTriesUndoesNothing`, `TestACommandThatIsGivenUpBetweenItsTriesUndoesNothing`. That no wanted write is lost:
`TestSlowCommitsDropNoAbandonedPutForAnEarlierOne`, `TestAnotherGatewaysAppendsHoldOffNoWaitingWriter`, `TestABarrierHoldsOffNewerWritesOnlyUntilItsRequestIsBackOrItRunsOut`.
`TestASlowWayBackDropsNoAbandonedPutForAnEarlierOne` is expected to fail.

**Cost.** About 35 more bytes in each change, and 20 to 30 in each file's record and tombstone. The protocol and the disk format have new fields. A change other than an append needs a second commit if another
gateway has written the name since the last renewal of the lease, and a third on a busy file. Newer writes then wait for a round trip. If its gateway dies or its client leaves just then, they waited for
up to ten seconds, which [has been mended](barrier-outlives-a-refused-rename.md). Eight appenders and 32 overwriters on one file, through two gateways, got this much done in 30 simulated seconds, and none failed:

| a commit takes | appends before | now | overwrites before | now |
|---|---|---|---|---|
| a few ms | 2,089 | 2,010 | 8,373 | 7,137 |
| 50 ms more | 1,442 | 1,042 | 5,599 | 2,868 |
| 300 ms more | 485 | 292 | 1,886 | 738 |

## Calls to the root group through one gateway (fixed)

**How it showed.** With 300 ms on the way to the root group or back, a drain whose client had left was dropped for an undrain that the same gateway had taken 50 ms earlier.

**Cause.** A call on a bucket, a key or a node passed another only by its log index or its age, and neither shows an order within a round trip.

**Fix.** A subject's record now names the process that took its last commands, when they began on that one's clock, and the last command before those (`meta/rootreceipts.go`).
A later command of that process need only pass that one. No refusal was added. As in a shard, an order is exact only back to the last command of another gateway.

**Tests.** `TestAbandonedCommandsKeepTheirOrderOverASlowLink`. Against passing too much: `TestAnAbandonedCommandPassesNoOtherGatewaysBehindItsOwn`.

**Cost.** Three fields in such a command, and 32 bytes in a subject's record. No message is added.

**Closed** as [a limit](../../docs/guarantees.md#requests-without-an-answer). Its test now demands the refusal, and that the other write stands.
