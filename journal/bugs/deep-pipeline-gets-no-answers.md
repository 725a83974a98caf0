# A client that keeps its pipeline full gets no answers

**Found by** a review of the fix of [unread-answers-cost-unsent-writes](unread-answers-cost-unsent-writes.md).

**How it showed.** A client pipelined thousands of appends from a connection's start, and read its answers. It got none in 12 s. Before
[the first answers were held](unread-answers-cost-unsent-writes.md) it got each at once. Its writes are carried out, and their answers come whole and in order once it lets up.

**Cause.** The answers are held until the client pauses, and a pause needs the gateway to have caught up. This client's backlog never ends.

**The conflict.** Until the first answer, this client sends the same bytes at the same times as one that will close without reading. For that one, the first answer
makes its own machine drop the writes that it has not sent. So a rule that answers the first after some time or count loses the tail of the second, if its pipeline is longer.

That was tried. With a limit of two seconds on the wait, the test below passed, and `TestAPipelineOfWritesWithLengthsKeepsItsTail` stored 967 of 1,000 files. Lost writes are worse than late answers,
so the limit was taken out again. Reading the backlog ahead into a file was not tried. It would end the wait only for a pipeline that ends, and each request in that file would need [its own age](frozen-gateway-replays-old-writes.md).

**A fix that was undone.** 67088dce sent the answers in instalments once over 1,024 had been held for five seconds. That brought the loss back for longer pipelines:
of 12,000 appends of 1 KB from a client that closed without reading, 9,485 were stored, where 2bcc5d75 stores all. Late answers do less harm.

**Open.** No rule serves both clients, for the reason above. One that waits for its first answer has none held.

**Tests.** `TestAClientThatKeepsItsPipelineFullIsAnswered`, which is expected to fail. `TestALongSlowPipelineOfAClientThatNeverReadsKeepsItsTail` fails with the instalments.
