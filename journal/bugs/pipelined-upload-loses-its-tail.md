# A long pipelined upload lost its last files

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/api.md had it as a limit. Who saw it first is not recorded.

**How it showed.** Of 6,000 PUTs that were pipelined by a client that closed without reading, 5,737 were stored.

**Cause.** Answers were held back only up to 1 MiB. Once they were sent, the client's close reset the connection, and its kernel dropped the unsent bytes.

**Fix.** Answers that find no room in memory go to a temporary file in the gateway's folder, with checksums (`httpserver/overflow.go`), if the connection has
shown a valid key. A client that has closed its half gets as long to take them as any other answer. ffmpeg's own answers
[are dropped](https-stream-loses-last-segment.md), so its streams have no bound.

**Tests.** `TestALongPipelinedUploadKeepsItsTail`, `TestHeldAnswersThatOutgrowMemoryComeWholeAndInOrder`, `TestADamagedOverflowGivesNoBytes`.

**Cost.** Up to 4 GiB of disk and 64 descriptors for each port.

**What remains.** Beyond that space, or on a full disk, answers are sent as before. Some bound must exist, and dropping them instead would
hang a client that reads at the end. Requests with a `Content-Length` [were a bug of their own](unread-answers-cost-unsent-writes.md).

**Review.** `TestALongPipelinedUploadKeepsItsTail` fails on the old code; the other two guard the new file. A client without a key gets no file. A file that cannot be made
only makes the answers go out, in order.
