# An S3 id that came again with another source or other keys was carried out

**Found by** a tester of every promise, on real processes.

**How it showed.** A rename under a used client token, with another source, got 200 and replaced the first one's result. A batch delete under a used
invocation id deleted other keys. So did a put under the id of an append replace the object. `IdempotencyParameterMismatch` is promised.

**Cause.** A receipt's key covers the verb and the names, which the HTTP API has in its URL. S3 has these in headers or in the body, so the request found no receipt.

**Fix.** A rename and a batch first commit a digest of their names under the id (`Service.BindKey`), which also decides between two that race. A refused rename
frees its token with another commit (`Service.RenameTo`). An S3 append has the key of a put.

**Tests.** `TestAClientTokenRenamesNoSecondSource`, `TestAnIDDeletesNoSecondBatch`, `TestTheIDOfAnAppendPutsNothing`.

A tester of that fix reused a token that had once been refused, after the refusal was forgotten and within ten minutes of its success. A success after a refusal is now noted too (`TestATokenThatWasOnceRefusedStaysWithItsSource`), and so is [every other](token-after-a-503-forgets-its-source.md).

**Cost.** One more commit for each batch with an id, and four for each rename, with more after refusals. In the seconds before a gateway takes a shard for stopped, a batch whose id falls to it gets 503, and its retry passes.

**What remains.** In the first version, a stopped shard refused whole batches of other shards' files, which is worse than this bug. Now another shard stands in (`TestAStoppedShardHoldsUpNoBatch`).
So an id is not recognized if its shard has stopped or returned between its two uses: `TestAnIDIsRecognizedAfterItsShardHasStopped` is marked. Only telling most shards of each batch would close that.
By reading, an attempt at a rename that is still under way when its twin is refused can also take effect beside a later rename of another source under that token. Either way the client gets what it asked for.
