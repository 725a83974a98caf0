# Over HTTPS, one stall made ffmpeg's persistent upload lose its end

**How it showed.** The gateway stood still for a second early in a stream. The last segment and the final playlist were missing, and ffmpeg exited with 0.

**Cause.** After each upload ffmpeg makes one read, which under TLS takes one answer. A backlog never shrank, so an answer was unread
at the close, and the kernel reset the connection and dropped the unsent bytes.

**Fix.** Once ffmpeg has begun an upload while its last answer is still held, nothing more is sent on that connection (`httpserver/pipeline.go`).
To find that out, its first four answers are held until it pauses, and so is any behind which input waits. Dropping answers by the headers
alone was rejected: a proxy that passes them on, or a version of ffmpeg that waits, would hang.

**Tests.** `TestAPersistentUploadOverHTTPSOutlastsAHiccup` with real ffmpeg, `TestFFmpegGetsNoAnswerOnceItHasNotWaitedForOne`.

**Cost.** A client that has ffmpeg's headers and does wait gets each of a connection's first four answers a quarter of a second later.
One that has them and pipelines gets no answers.

**What remains.** Another client that pauses, is sent its answers and never reads them can still lose its unsent bytes. It cannot be told from one that waits.
