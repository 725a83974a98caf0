# After the clocks were set back, late requests undid newer writes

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
