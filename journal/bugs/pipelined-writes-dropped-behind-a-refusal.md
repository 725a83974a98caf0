# Whole writes behind a refused one were dropped

**Found by** the review of 0742b95.

**How it showed.** A PUT of 300 KiB was refused for a bad header. The whole PUT behind it on the connection was neither stored nor answered.

**Cause.** The gateway ended a connection if 256 KiB or more of a body were unread. It also ended every pipeline at once when it was told to stop.

**Fix.** Both APIs read a refused write's body to its end, whatever the refusal, and go on (`httpserver.KeepPipeline`). The refusal is held back
meanwhile, for a second at most, so that it does not reset a client that leaves. A gateway that stops goes on with a pipeline for the first second of its grace.

**Tests.** `TestAWriteBehindARefusedOneIsCarriedOut`, `TestEveryKindOfRefusalLeavesThePipelineWhole`, `TestARefusalReachesAClientThatNeverStopsSending`,
`TestAServerThatStopsGoesOnWithAPipeline`.

**Cost.** The refusal of a long body comes up to a second later, and a client that ignores it sends all of that body.

**Review.** The tests fail on the old code, except `TestARefusalReachesAClientThatNeverStopsSending`, which guards against a harm of the fix. Two relatives were left, and are fixed:

- Writes behind a read were dropped if their client had left, since the failed answer ended the connection. The gateway now closes only its own half, and goes on
  (`TestWritesBehindAReadOutliveTheirClient`, `TestABrokenAnswerDoesNotPassForWholeThoughItsConnectionGoesOn`).
- Writes were dropped behind a refused one with `Expect: 100-continue`. Bytes that come before the refusal can only be its body, so that is now skipped like
  any other (`TestARefusalEndsTheConnectionOnlyOfAClientThatWaitsForItsInvitation`).

A client without a key can send a refused body for ever. It could as well send short ones for ever, and it is still closed to make room
(`TestAStrangersRefusedBodyAndAnswersTakeNoLastingRoom`).

**What remains.** Three things end a connection in a way that its client can see, and what lies behind them is not carried out. A refusal that precedes the body of a request with
`Expect` says so, because nobody can tell whether the next bytes are that body or a request. An answer that breaks off while its client is still there is cut. And a stop
must end some time, after which the rest of a pipeline is lost as in a crash.

None of the three has a fix. After such a refusal, a client that waited sends its next request and one that did not sends its body, and a body can look like any request: to guess would carry out
a file's content. To invite every body first would take away what `Expect` is for. A broken answer can be told from a slow one only by the end of the connection, and its client, which is still there,
then knows that nothing behind it was answered and may send it again; to carry it out as well would apply an append twice. And whenever a process ends, a request can have arrived a moment before.
A longer grace would move that moment, and keep the node away for longer. None of these writes was acknowledged.
