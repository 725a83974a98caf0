# A gateway that paused for seconds undid later writes of rclone

**Found by** the review of 0742b95.

**How it showed.** rclone timed out at a paused gateway, hung up, repeated its PUT or DELETE through another, and later stored newer content.
The gateway woke and carried out the abandoned request. The old content was back, or the new object was gone.

**Cause.** rclone sends no idempotency key, so no receipt stopped the first attempt. And a whole request is carried out although its sender
has left, because ffmpeg never waits for an answer.

**Fix.** A change is dropped if its sender has left and a request that arrived later has written the name (`catalog/late.go`).

- A file remembers when its last write began to arrive. A name that loses its file leaves a tombstone with that time, for as long as receipts last.
- Each change says when its sender was last known to want it, which at first is when its last byte came. The shard refuses it if the name has a later time.
  Only then does the gateway look whether the sender is still connected, and if so sends the change again with the present time. A gateway
  that freezes after that look is refused again.
- Time for which the gateway did not read is taken off, since the end of a long body arrives only when it wakes.
- The rule covers overwrites, truncations, expiries and tiers, both names of a link or a rename, parts, and the completion of an upload, with or
  without a key. It leaves out appends, which undo nothing. A later change of the expiry or the tier drops no content.

**Tests.** `TestAPausedGatewayDropsOnlyWhatALaterRequestHasSuperseded` on real processes, `TestAnAbandonedRequestUndoesNoLaterWrite`,
`TestAnAbandonedPartOrCompletionReplacesNothingLater`. Against too much dropping: `TestAnAbandonedRequestIsCarriedOutIfItIsTheLatest`, `TestABusyFileHoldsOffNoWaitingWriter`.

**Cost.** An entry has 10 more bytes, or 20 once its expiry or tier was set. A deletion writes a tombstone. A put that a concurrent write overtakes needs a second
commit. A client that closes its own half of the connection and waits counts as gone, and gets 503 if it is overtaken.

**What remains.** These cannot be told from a new request whose client waits, or from one of ffmpeg's, so no rule could drop them without losing those:

- a request without a key that a proxy holds back whole until after the later write;
- one whose hang-up does not reach the gateway, until its term of ten minutes ends;
- an append without a key that is sent twice.

The order of two arrivals is known only to some tens of milliseconds, and under TLS to a quarter of a second if the sender has left a paused
gateway. The kernel dates only a socket's last bytes, which are then those that end the TLS connection. Within that span the abandoned request loses.

**Review.** The reproduction passes. On real processes, over HTTP and HTTPS, puts of up to 3 MiB and deletes that were given up undid nothing, and of a pipeline
whose sender had left, the last version stayed. Two faults were found and mended:

- An upload such as ffmpeg's was dated two seconds early, to keep its order. So it did not supersede the version that a paused gateway had got just before.
  It is now dated by when the kernel made its connection, for one more system call a connection (`TestAOneOffUploadIsDatedByItsConnection`).
- The times for which a gateway did not read added up without a bound. With slow stores, a long upload's end was dated before all tombstones, and it was
  dropped if its sender did not wait. Only the waits within its last 64 to 128 MiB count now (`TestOnlyTheLatestWaitsDateTheEndOfALongBody`).

Two more limits were found. A request that is pipelined behind more than a paused gateway's socket takes arrives only when that wakes, just as if it had been sent then.
And if most of a shard's clocks are set back, its time stands still until they have caught up: see [set-back-clocks-admit-late-requests](set-back-clocks-admit-late-requests.md).
