# An upload that a network cut had interrupted undid a later write

**Found by** a tester of the clients, on real processes.

**How it showed.** The network was cut for 15 s in the middle of a put. rclone gave up, repeated it, and then stored a newer version. Ten seconds later the object had the old content again.

**Cause.** A client's machine goes on sending for a socket that is closed. The gateway took the last byte's arrival as proof that the sender had waited until then, and so never looked whether he had left.

**Fix.** Only a request's first bytes prove that (`Term.head`). A write that began after those supersedes it, unless the sender is then found to be there. That covers slow links too, and every kind of body.

**Tests.** `TestABodyThatEndsAfterItsSenderHasLeftUndoesNothing` and `TestARequestsHeadKeepsItsDate`.

**Cost.** An upload that another write to its name overtakes needs a second commit, and is dropped if its sender does not wait for the answer.
A shard remembers freed names for only twelve minutes. So a write counts only if it began within the last ten, which is far longer than Linux goes on sending for a closed socket that gets no answer.

**Over HTTPS.** A tester of that fix lost the later write again, with curl. TLS shows no byte of a record until it is whole, so a head was dated by the end of its record. The gateway now follows the
records' frames, and dates a request by the beginning of one whose end it had to wait for. `TestAHeadIsDatedByTheBeginningOfItsTLSRecord` shows it.
The tester of that change found that the records behind a cut one got its date too, as one read returned them all. So a write was dropped for an earlier one. A read now ends with the record that it continues
(`TestARequestBehindACutRecordHasItsOwnDate`), which can take one more system call for each record.

**What remains.** The same tester paused the gateway as well, from before the head came until after the tail had. The kernel dates only the last of a socket's unread bytes, so the request passes for one
that the network held back whole. Receive timestamps were tried, with a peek at the first byte: for heads of 100 to 30,000 bytes Linux gave the tail's time, as it merges the buffers. Dating such a request by the
beginning of the pause would drop every write that was sent later in it, whenever another gateway had taken an earlier one. `TestAHeadThatLayUnreadIsNotDatedByItsTail` is marked.

`TCP_INFO` was compared too, for a head that came a second before its tail and one that came with it. Beyond noise, only the count of acknowledgements differed, and that says nothing of when.

## Behind a request that waits (fixed)

**How it showed.** A third tester needed no pause. The upload was pipelined behind a write that waited for its shard. A whole put there was dated by the next one behind it, and undid a later write as well.

**Cause.** A connection is not read while a request on it is served, so its bytes piled up under one date. And a watch for a hang-up read on, which gave a head in the buffer the date of its tail.

**Fix.** The gateway asks the kernel every 40 ms how many bytes such a connection has, and when the last came (`tcp/unread.go`). A read ends where those bytes did, and a head in them gets their date.
The end of a body is dated as before. The watch for a hang-up does not read behind a request that has begun.

**Tests.** `TestAHeadBehindAWaitingRequestHasItsOwnDate`, `TestALongGapStaysKnownAmongManyBatches`, `TestWatchedBytesArriveWholeAndTheWatcherThenRests`. On real processes, with the first put waiting for paused stores,
the later write was undone in six tries of six over HTTP and HTTPS, and now in none. A put that was sent after that write is still carried out.

**Cost.** One or two system calls every 40 ms for each connection that is not being read, and none on an idle gateway. With over 4,000 such connections the looks are further apart, and the dates as much less exact.
So are those of a connection on which over 128 looks have found bytes that are still unread, though its long gaps stay known. A pipelined request with a key now has its 115 s from its own arrival, as documented,
and not from that of the last one behind it. A hang-up behind a pipelined request is noticed up to a second later.

**Closed** by [one span for each arrival](../order-of-requests.md). A request that lay unread counts from the start of the pause, and a pipelined one follows only a write to its own name. The three marked tests pass. The order of two pipelines in one pause is [a limit](../../docs/guarantees.md#requests-without-an-answer).
