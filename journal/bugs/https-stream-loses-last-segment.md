# Over HTTPS, one stall made ffmpeg's persistent upload lose its end

**Found by** the review of 0742b95.

**How it showed.** The gateway stood still for a second early in a stream. The last segment and the final playlist were missing, and ffmpeg exited with 0.

**Cause.** After each upload ffmpeg makes one read, which under TLS takes one answer. A backlog never shrank, so an answer was unread
at the close, and the kernel reset the connection and dropped the unsent bytes.

**Fix.** Once ffmpeg has begun an upload while its last answer is still held, nothing more is sent on that connection (`httpserver/pipeline.go`).
To find that out, its first four answers are held until it pauses, and so is any behind which input waits. Dropping answers by the headers
alone was rejected: a proxy that passes them on, or a version of ffmpeg that waits, would hang.

**Tests.** `TestAPersistentUploadOverHTTPSOutlastsAHiccup` with real ffmpeg, `TestFFmpegGetsNoAnswerOnceItHasNotWaitedForOne`.

**Cost.** A client that has ffmpeg's headers and does wait gets each of a connection's first four answers a quarter of a second later.
One that has them and pipelines gets no answers.

**What remains.** Another client that pauses, is sent its answers and never reads them can still lose its unsent bytes. It [cannot be told](unread-answers-cost-unsent-writes.md) from one that waits.

**Review.** The tests fail on the old code. No way was found to silence a client that waits for each whole answer. The fix had one new bug: on a connection without answers, the first
request of another kind ended the connection and dropped the writes behind it. The gateway now closes only its own half (`TestAConnectionWithoutAnswersSaysSoAndCarriesOutItsWrites`).

The test with ffmpeg once met a reset in mid-stream, over HTTP on an overloaded machine. **Its cause is not known.** It did not recur in 288 streams while gateway, stores
and meta nodes were paused at random for up to 11 s, with every early end of a connection logged. The test's link now says on which side it broke.

A second search did not find it either. It did not recur in 64 more streams over each scheme, on four cores of an overloaded machine. With the gateway, the stores or the meta nodes paused for
70 s, no connection was reset. Reading each path on which the gateway ends such a connection found [one fault](gateways-pause-counts-as-a-stall.md) that can do it, but only after a stall of a
minute or more. A gateway that was killed from outside would look the same, so the test now says if its process has ended.

A third search ran the test over HTTP 75 times, three at a time on two cores of an overloaded machine. All passed. The cause is still not known.
