# Suspicions

A review of 0742b95 listed defects that it had seen without writing a test ("seen"), and others that it had only read
in the code ("read"). This is what became of each. One that was real has its own file in [bugs](bugs).

- seen 11, an interrupted `node add` blocks later ones: real, fixed as `interrupted-add-blocks-later-ones`.
- seen 14, `File.Put` does not end with its context: real, fixed as `put-outlives-its-context`.
- seen 15, `File.Append` reads its buffer after it has returned: real, fixed as `append-reads-a-returned-buffer`.
- seen 17, a repeated `node remove` says "no such node": real by reading, fixed with `remove-spins-in-silence`.
- seen 19, `quarry append --retry-for 1h` is refused: real, fixed as `long-retry-is-refused`.
- read 13: fixed before. Whole requests in a pipeline were dropped at a stop; it now goes on with them during its grace ([what remains, and why](bugs/pipelined-writes-dropped-behind-a-refusal.md)). `TestAServerThatStopsGoesOnWithAPipeline`.
- read 38: real, and [fixed](bugs/held-refusal-leaves-with-the-reset.md). Under TLS a held refusal left only with the close. `TestAHeldRefusalLeavesBeforeTheLingering`.
- read 17: real. One store's claim of many recoveries disabled `quarry recover`. Fixed with one-store-stops-running-cluster; `TestAStoreCannotMakeUpAnObjection`.
- read 18: real. A store's report could hold metadata groups, or a NaN. Fixed with store-answer-crashes-gateway; `TestAStoresReportThatCannotBeTrueCountsAsNone`.
- read 34: real. A store could keep fsck listing for ever. Fixed with store-answer-crashes-gateway; `TestAStoreCannotKeepFsckListingForEver`.
