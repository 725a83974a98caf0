# After the clocks were set back, late requests undid newer writes

**Found by** a review of the fix of [short-pause-undoes-rclones-writes](short-pause-undoes-rclones-writes.md).

**How it showed.** Most of a shard's clocks were set back by an hour. For that hour, a put that had lain in a paused gateway, and whose sender had left, replaced a later one.
A first fix had the gateway notice that the time stood still. It missed a pause before it had noticed or after its check, and all commands to the root group.

**Cause.** A gateway dates a request by counting on from the last time that it has heard. A shard's time never falls, so it stood still, and the request seemed later than any write.

**Fix.** The group judges (`catalog/setback.go`).

- A leader marks the first stamp after its clocks fell by over half a second against its monotonic one, or after a start in which nobody told it the time. The shard remembers that moment.
- Each request says which time its gateway had really heard. If that is from before the moment, any write of the name since then refuses it.
- The refusal says how long ago that write began. The gateway sends the request again if its sender is still there, or if it arrived later than that write. The second try passes no newer write, however long it is held up.
- Until the clocks have caught up, the shard's time crawls at a ten-thousandth of their speed, so that writes have an order and an age. At full speed it would stay ahead for ever, and files would expire early.
- A deadline is brought forward by the time that the shard has lost in crawling since the gateway heard it. With right clocks there is next to none.
- The root group does the same by log index, always. That also covers [a gateway that has heard no shard](late-admin-request-undoes-a-later-one.md).

**Tests.** `TestNoSetbackLetsAnAbandonedRequestUndoALaterOne`, `TestAnAbandonedRequestUndoesNothingJustAsTheClocksAreSetBack`, `TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack`,
`TestAGatewayThatFreezesAfterItsCheckUndoesNothingWhileTheClocksCatchUp`, `TestALateCommandUndoesNothingAfterTheClocksWereSetBack`, `TestNoAppendOutlivesItsReceiptAfterASetback`.
That no wanted write is lost: `TestASetbackMakesNoTimelyRequestLate`,
`TestAbandonedRequestsKeepTheirOrderWhileTheClocksCatchUp`, `TestABusyFileCanBeReplacedWhileTheClocksCatchUp`, `TestOneTimeHeardTwiceShedsNoWrite`.

**Cost.** One more commit for such a request, and for many commands to the root group. New fields in commands, the shard's summary and the root group's records.

**Short setbacks.** Those of under half a second went unnoticed, and let requests change places. Now the shard treats every request as one from before a setback, and its time rises with every entry.
That became possible with [an exact order within one gateway](slow-round-trips-blur-the-order.md), which has the costs. Tests: `TestAnAbandonedRequestUndoesNothingAfterAShortSetback`, `TestAShortSetbackBetweenTwoTriesUndoesNothing`.

**What remained at first.** All of this is about a majority of clocks that was wrong, which the guarantees exclude.

*Deadlines* (`TestNoAppendOutlivesItsReceiptAfterASetbackInAnOutage`). A deadline is still too generous by a setback that the crawl does not show. That is one during an outage of the shard, or one that a second setback or a restart has
followed. It matters only if the gateway had not heard the shard when the request arrived, and the request is then held up for over twelve minutes.
The attempt refused every request whose gateway had last heard the shard before a restart, from eleven minutes after that restart. The test passed. But with right clocks, a gateway that woke from a pause
of 15 minutes across a restart then refused a new append. It was not kept.

**Review.** The fix caused two new losses with right clocks, as a restart of a whole shard counts as a setback. Both dropped the last of several whole uploads whose senders had left, as ffmpeg does.

- If an answer took longer than the uploads were apart, no try could show which came first, and the gateway gave up (`TestTheLastAbandonedPutStandsAfterAShardHasRestarted`). Now the refusal says what
  the clocks show. If they are where the gateway had expected them, its own dates decide again. The exact order within one gateway has since replaced this.
- A second try was dropped for any write that had got in between, even an earlier one (`TestASecondTryIsNotDroppedForAnEarlierPut`). Now it is told that write's age too.

Of 24 callers that change one bucket's rules or one node at once, none failed with commits of up to a second. They take up to four times as long as before.

**Second review.** Those two mends were tried with right clocks in about 2,400 random rounds of six puts and six appends, mostly abandoned. The rounds had up to two restarts of a whole shard of one or three replicas,
one or two gateways, pauses of those, commits of up to 2.5 s, and up to half a second on each message. No append was made twice, and no put was dropped as superseded by an earlier one. With the first mend taken out, 9 of 240 rounds
gave the last put up. In 17 rounds an abandoned put undid one that had come 30 to 150 ms after it. All had delays of up to 100 or 500 ms on each message, and they were no more frequent with restarts than without:
a gateway cannot date a request more closely than its fastest recent round trip to the shard. That is [a bug of its own](slow-round-trips-blur-the-order.md). With commits of 1.5 s and more, many writes got 503, also without a restart, so those rounds show less.

**Review.** The deadline that counts lost time was read and tried. It can repeat nothing: it only adds refusals, and they come after the look for a receipt. With right clocks a shard crawls only for as long as a new
leader's clock is behind the last one's, which takes about that much off a term. A keyed append was held through three restarts of a whole shard of three replicas: with equal clocks, with outages of 25 seconds, with clocks
200 ms off either way, and with one clock an hour ahead or behind. Each time it was made after 114 of its 115 seconds, once in three sends, and another was refused after 116.

One new refusal was found, and it needs a setback of over ten minutes. A renewed term counts from a later reading than the one that the request names, so the time lost in between counts twice. The end of a body names a new
reading, but the end of a checksum for S3's copy onto itself does not. One that took 605 seconds got 503 and changed nothing; 600 and 630 seconds did not, as a reading of over ten minutes ago is soon dropped.
`TestALongPreparationIsNotTooLateWhileTheClocksCatchUp` showed it. Now the deadline names a reading of its own, the one that it was counted from. That also covers a setback whose end the gateway heard between
a request's first byte and its last (`TestNoAppendWithASlowBodyOutlivesItsReceiptAfterASetback`).

**Closed.** The failed attempt refused; asking is enough. No term starts more than a minute past a time that its shard has told (`freshFor` in `meta/shardtime.go`). Without such a reading the gateway sends a
deadline that has passed, and the refusal brings the time. A deadline is so at most 11 minutes past a time that the shard has reached, and receipts last 12, whatever the clocks do. Renewals of the lease
bring readings all the time, so only a gateway that was out of touch pays a commit. A first version measured the reading's age from its arrival. But an answer may itself have waited through a pause, so the distance
is now taken on the shard's clock. The marked test passes, and so does the case that sank the attempt (`TestAGatewayThatSleptThroughARestartRefusesNoNewAppend`).
