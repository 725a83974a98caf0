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

A third tester needed no pause. The upload was pipelined behind a write that waited for its shard, and a connection is not read meanwhile. **This is left to try:** that gateway runs, and could note how many bytes had come by when.
