# A one-off upload that was stored with a 503 made the next one be dropped

**Found by** a tester of [that 503](half-closed-put-is-acknowledged-with-the-old-expiry.md), on real processes. That fix had caused it.

**How it showed.** Two uploads went to one name, the earlier connection's head came late, and an `?expiry` fell between. Both got 503, and the file kept the older bytes.

**Cause.** The server noted an upload's place only after a success.

**Fix.** The tester's own: a put that is stored without a success says so (`sender.NoteStored`). Another tester could not break it in 3,960 random chains of uploads.

**Tests.** `TestAOneOffUploadThatIsStoredWithoutASuccessDropsNoneThatWaitedForIt`. Without the note it is the marked test beside it, which fails. The tester's script passes.

**Cost.** None.
