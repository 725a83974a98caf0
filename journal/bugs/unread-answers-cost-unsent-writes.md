# A client that never reads its answers loses its last writes (open)

**How it showed.** Of 1,000 PUTs with a `Content-Length`, pipelined by a client that closed without reading, 960 were stored. None had been acknowledged.

**Cause.** A socket that is closed with an answer unread resets its connection, and drops what it has not sent. Those requests never reach the gateway.

**Fix.** None. The gateway can only [withhold its answers](pipelined-upload-loses-its-tail.md), and one answer is enough to do the harm. It does so for ffmpeg, and for PUTs in chunks until their
client pauses. Doing so for all writes was considered and not tried: a client that pipelines appends and reads its answers sends the very same bytes, and would get no answer for as long as it kept
sending. A client avoids the loss by reading its answers, or by closing only its own half.

**Tests.** `TestAPipelineOfWritesWithLengthsKeepsItsTail`, which is expected to fail.

**Cost.** None.
