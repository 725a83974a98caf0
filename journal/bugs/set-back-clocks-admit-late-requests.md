# After the clocks were set back, late requests undid newer writes (partly open)

**How it showed.** Most of a shard's clocks were set back by an hour. For that hour, a put that had lain in a paused gateway, and whose sender had left, replaced a later one.
A first fix had the gateway notice that the time stood still. It missed a pause before it had noticed or after its check, and all commands to the root group.

**Cause.** A gateway dates a request by counting on from the last time that it has heard. A shard's time never falls, so it stood still, and the request seemed later than any write.

**Fix.** The group judges (`catalog/setback.go`).

- A leader marks the first stamp after its clocks fell by over half a second against its monotonic one, or after a start in which nobody told it the time. The shard remembers that moment.
- Each request says which time its gateway had really heard. If that is from before the moment, any write of the name since then refuses it.
- The refusal says how long ago that write began. The gateway sends the request again if its sender is still there, or if it arrived later than that write. The second try passes no newer write, however long it is held up.
- Until the clocks have caught up, the shard's time crawls at a ten-thousandth of their speed, so that writes have an order and an age. At full speed it would stay ahead for ever, and files would expire early.
- The root group does the same by log index, always. That also covers [a gateway that has heard no shard](late-admin-request-undoes-a-later-one.md).

**Tests.** `TestNoSetbackLetsAnAbandonedRequestUndoALaterOne`, `TestAnAbandonedRequestUndoesNothingJustAsTheClocksAreSetBack`, `TestAnAbandonedRequestUndoesNothingAfterTheClocksWereSetBack`,
`TestAGatewayThatFreezesAfterItsCheckUndoesNothingWhileTheClocksCatchUp`, `TestALateCommandUndoesNothingAfterTheClocksWereSetBack`. That no wanted write is lost:
`TestAbandonedRequestsKeepTheirOrderWhileTheClocksCatchUp`, `TestABusyFileCanBeReplacedWhileTheClocksCatchUp`, `TestOneTimeHeardTwiceShedsNoWrite`.

**Cost.** One more commit for such a request, and for many commands to the root group. New fields in commands, the shard's summary and the root group's records.

**What remains.** All of this is about a majority of clocks that was wrong, which the guarantees exclude. Requests that are less than half a second apart can still change places if the clocks are
set back by less than that. A request's deadline is still counted on, so it is too generous by as long as its gateway had not heard the shard when it arrived. That matters only if the gateway then
stands still a second time, after its own check and for over twelve minutes.
Both are expected to fail: `TestAnAbandonedRequestUndoesNothingAfterAShortSetback`, `TestNoAppendOutlivesItsReceiptAfterASetback`. The fix above does not reach them. Delays and changes of leader
move a right shard's time too, so a lower threshold would send right clusters down its path. For the deadline, the shard could count from the time that was really heard. That has not been built: with
right clocks it would refuse keyed batches after a long outage.

**Review.** The fix caused two new losses with right clocks, as a restart of a whole shard counts as a setback. Both dropped the last of several whole uploads whose senders had left, as ffmpeg does.

- If an answer took longer than the uploads were apart, no try could show which came first, and the gateway gave up (`TestTheLastAbandonedPutStandsAfterAShardHasRestarted`). Now the refusal says what
  the clocks show. If they are where the gateway had expected them, its own dates decide again. So a setback that is shorter than that answer took, two seconds at most, may pass unnoticed.
- A second try was dropped for any write that had got in between, even an earlier one (`TestASecondTryIsNotDroppedForAnEarlierPut`). Now it is told that write's age too.

Of 24 callers that change one bucket's rules or one node at once, none failed with commits of up to a second. They take up to four times as long as before.
