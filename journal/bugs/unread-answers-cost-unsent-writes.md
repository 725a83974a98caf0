# A client that never read its answers lost its last writes

**Found by** a review of the fix of [pipelined-upload-loses-its-tail](pipelined-upload-loses-its-tail.md).

**How it showed.** Of 1,000 PUTs with a `Content-Length`, pipelined by a client that closed without reading, 960 were stored. None had been acknowledged.

**Cause.** A socket that is closed with an answer unread resets its connection, and drops what it has not sent. Those requests never reach the gateway.
The gateway [withheld its answers](pipelined-upload-loses-its-tail.md) only for PUTs in chunks, so as not to stall the clients that pipeline and read.

**Fix.** For a client that never reads, the first answer does all the harm, and holding later ones gains nothing. So the answers to all kinds of writes are held while they queue up,
but only until the connection has carried its first (`httpserver/pipeline.go`). They go out when the client has sent all, asks for a read, or pauses. Waits between requests that
add up to over half of a quarter of a second count as a pause, so a steady trickle is answered.

**Tests.** `TestAPipelineOfWritesWithLengthsKeepsItsTail`, which now waits for as long as files keep coming, and `TestNoWriteIsAnsweredWhileTheFirstPipelineIsStillArriving`. Against too much holding:
`TestAClientThatHasWaitedForAnAnswerIsNeverKeptWaitingAgain`, `TestASteadyTrickleOfPipelinedWritesIsAnswered`.

**Cost.** A client that pipelines writes from a connection's start gets its first answers up to half a second late, once. If it keeps the gateway busy without any limit on its
unanswered requests, it gets none until it lets up. One that waits for its first answer pays nothing. A connection's first write costs two more system calls.

**What no server can mend.** A client that sends a write and then nothing has sent the same bytes, at the same times, as one that waits for the answer. So it must be answered.
If it then sends more and closes with that answer unread, its own kernel drops the unsent bytes. TCP does not tell a sender whether its bytes were read, and reading faster
only narrows the gap. Those requests never arrive, and none is acknowledged.

**Review.** The bug is still open in part, and is marked again: `TestAPipelineBehindAnAnsweredWriteKeepsItsTail` stored 962 and 970 of 1,000 files. The argument above is sound
for a client that leaves its first answer unread. It does not cover one that reads that answer, or begins with a read, and then pipelines and closes. Holding every answer behind which input waits would
save that client. But each client that pipelines and reads would then stall for a quarter to half a second in each round, and could no longer avoid the wait that follows.

That was tried, and not kept. The client that reads its first answer kept all 1,000 files in two runs. The one that leaves it unread kept 960 and 970, so the marked test still failed.
`TestAClientThatHasWaitedForAnAnswerIsNeverKeptWaitingAgain` failed too. And clients that had waited for their first answer, as [the API](../../docs/api/order.md#clients-that-do-not-wait) advises, fared like this with writes of 1 ms:

| writes under way | answers in 3 s | with all answers held |
|---|---|---|
| 2 | 2,400 | 23 |
| 16 | 2,400 | 177 |
| no limit | the first within a second | none in 10 s |

So no client with a [deep pipeline](deep-pipeline-gets-no-answers.md) could learn any more whether its writes were stored. Holding only behind a long backlog would spare the first two, but not the last,
which sends the same bytes at the same times as the client that will close.

The wait for a first answer was measured with appends on a busy machine. A reader with 1, 2, 16 and 256 requests under way got its first answer after 0.01, 0.26, 0.5 and 2.5 s, and the later ones at once. With 3,000, or
without a limit, it got none in 12 s. So a client with a deep pipeline and a timeout can fail where it did not before, unless it waits for its first answer. While its socket is full it looks just
like a client that never reads, so any limit on the wait brings the loss back; the wait was kept. Clients that do not pipeline, among them awscli, boto3, rclone and curl, were not affected.

**Open,** with its strict test marked again, though the lost bytes reach no server. For a while it also befell a long first pipeline, through [a fix that is now undone](deep-pipeline-gets-no-answers.md). What remains is as in 2bcc5d75.
