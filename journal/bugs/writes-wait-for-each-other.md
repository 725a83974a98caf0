# Writes waited for each other, or for another name's body

**Found by** an outside test of [the order between kept and new connections](write-on-an-answered-connection-is-passed.md). That fix caused the first two.

| how it showed | cause | fix |
|---|---|---|
| Beside a given-up stream into a stopped shard, each write on a new connection took a minute | The stream's own unread body was taken for a request behind it | Only bytes behind a body count (`followsUnread`) |
| Beside 100 hung-up appends a second, kept appends to that log had a p90 of 349 ms, and not 28 | A hung-up append waited for the kept connection's next append, which waited for it. And each took a commit of its own | Only bytes that came earlier count, and a later write behind it ends the wait at once. Both kinds of append share their commits. Two batches now overlap only if their names do |
| Beside a stalled stream, an awaited put in chunks took a minute | It was given the patience of a client that does not wait | Two seconds, unless its client is known not to wait |
| Pipelines of puts and deletes stood still for a minute | A turn that was moved ahead slept on one that it had passed | `enter` wakes it |

On starved cores a write was also refused for the earlier one that it had waited for, because that had been read later. It now follows that one's stamp.
And it could pass that one in the moment between its start and the reading of its body. A body that is in the buffer no longer counts as arriving. `TestEveryKindOfWriteWaitsForAnEarlierOneOnAKeptConnection` showed both, now and then.

**What remains.** A write that is not awaited can still [wait a minute](stalled-upload-holds-up-unawaited-writes.md) for the unread body of a stalled upload. [Pipelines with deletes](pipelines-with-deletes-wait-for-each-other.md) were mended later.

**Tests.** `TestABodyThatIsNotReadHoldsUpNoAwaitedWriteToAnotherName` and `TestATurnThatIsMovedAheadStopsWaitingForThoseThatItHasPassed`. For the second row, `TestAnAppendOnAKeptConnectionSharesTheCommitOfAHungUpOne` covers only the commits.
