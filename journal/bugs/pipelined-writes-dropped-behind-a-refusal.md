# Whole writes behind a refused one were dropped

**How it showed.** A PUT of 300 KiB was refused for a bad header. The whole PUT behind it on the connection was neither stored nor answered.

**Cause.** The gateway ended a connection if 256 KiB or more of a body were unread. It also ended every pipeline at once when it was told to stop.

**Fix.** Both APIs read a refused write's body to its end, whatever the refusal, and go on (`httpserver.KeepPipeline`). The refusal is held back
meanwhile, for a second at most, so that it does not reset a client that leaves. A gateway that stops goes on with a pipeline for the first second of its grace.

**Tests.** `TestAWriteBehindARefusedOneIsCarriedOut`, `TestEveryKindOfRefusalLeavesThePipelineWhole`, `TestARefusalReachesAClientThatNeverStopsSending`,
`TestAServerThatStopsGoesOnWithAPipeline`.

**Cost.** The refusal of a long body comes up to a second later, and a client that ignores it sends all of that body.

**What remains.** A request with `Expect: 100-continue` that is refused uninvited still ends its connection, and says so, since its body may or may not come.
What is left of a pipeline after the grace is lost with its connection, as in a crash. So is what lies behind a read whose answer cannot be sent.
