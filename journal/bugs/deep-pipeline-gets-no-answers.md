# A client that keeps its pipeline full gets no answers

**Found by** a review of the fix of [unread-answers-cost-unsent-writes](unread-answers-cost-unsent-writes.md).

**How it showed.** A client pipelined thousands of appends from a connection's start, and read its answers. It got none in 12 s. Before
[the first answers were held](unread-answers-cost-unsent-writes.md) it got each at once. Its writes are carried out, and their answers come whole and in order once it lets up.

**Cause.** The answers are held until the client pauses, and a pause needs the gateway to have caught up. This client's backlog never ends.

**The conflict.** Until the first answer, this client sends the same bytes at the same times as one that will close without reading. For that one, the first answer
makes its own machine drop the writes that it has not sent. So a rule that answers the first after some time or count loses the tail of the second, if its pipeline is longer.

That was tried. With a limit of two seconds on the wait, the test below passed, and `TestAPipelineOfWritesWithLengthsKeepsItsTail` stored 967 of 1,000 files. Lost writes are worse than late answers,
so the limit was taken out again. Reading the backlog ahead into a file was not tried. It would end the wait only for a pipeline that ends, and each request in that file would need [its own age](frozen-gateway-replays-old-writes.md).

**Fix.** The hold hurt correct clients without limit to protect incorrect ones, so it is now bounded by both time and count. Once over 1,024 answers are held and five seconds have passed, they leave every quarter of a second.
A time alone would make a slow disk cost a short pipeline its tail. Simply ending the hold would deadlock a client that reads only after it has sent all, so what the socket does not take stays held.
Uploads in chunks, as ffmpeg sends them, are held as before.

**Cost.** A client that pipelines more than that, never reads, and closes both halves now [loses its unsent writes](unread-answers-cost-unsent-writes.md).

**Tests.** `TestAClientThatKeepsItsPipelineFullIsAnswered`, in its first form again, and `TestAClientThatReadsOnlyAtTheEndOfALongPipelineGetsAllItsAnswers`.
