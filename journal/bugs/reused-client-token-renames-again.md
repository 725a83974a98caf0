# An S3 id that came again with another source or other keys was carried out

**Found by** a tester of every promise, on real processes.

**How it showed.** A rename under a used client token, with another source, got 200 and replaced the first one's result. A batch delete under a used
invocation id deleted other keys. So did a put under the id of an append replace the object. `IdempotencyParameterMismatch` is promised.

**Cause.** A receipt's key covers the verb and the names, which the HTTP API has in its URL. S3 has these in headers or in the body, so the request found no receipt.

**Fix.** A rename and a batch first commit a digest of their names under the id (`Service.BindKey`), which also decides between two that race. A refused rename
frees its token with another commit (`Service.RenameTo`). An S3 append has the key of a put.

**Tests.** `TestAClientTokenRenamesNoSecondSource`, `TestAnIDDeletesNoSecondBatch`, `TestTheIDOfAnAppendPutsNothing`.

A tester of that fix reused a token that had once been refused, after the refusal was forgotten and within ten minutes of its success. A success after a refusal is now noted too (`TestATokenThatWasOnceRefusedStaysWithItsSource`), and so is [every other](token-after-a-503-forgets-its-source.md).

## Stopped shards and duplicates

That fix left two ways open. At first one shard bound a batch, and its outage refused whole batches of other shards' files. Then another shard stood in,
so an id was not recognized if its shard had stopped or returned between two uses. And a refused rename freed its token although a duplicate was still under way, which could take effect beside a rename of another source.

**Fix.** A batch tells up to 16 shards at once, and goes on when most of them have heard of no other keys under its id (`Service.BindBatch`). The root group breaks a tie.
Any two majorities share a voter. Going on with fewer cannot be right, as two uses that reach no common group cannot learn of each other.

Each attempt at a rename now takes a round of its own, and can end only that one. It reads all rounds in the log entry in which it takes its own. `BindKey` is gone.
Checking the token while the rename holds its lock was rejected on paper: a duplicate that has locked before the refusal still commits.

**Tests.** `TestAnIDIsRecognizedAfterItsShardHasStopped`, `TestAnIDIsRecognizedAfterItsShardHasReturned`, `TestABatchDoesNotWaitForAShardThatHasJustStopped`, `TestNoIDIsBoundByAFewShards`,
`TestARefusalFreesNoTokenWhileADuplicateIsUnderWay`, `TestATokenIsFreeOnceAllItsAttemptsAreRefused`.

**Cost.** A batch with an id makes up to 16 more commits side by side, and gets 503 while most of those shards are down. It no longer waits for a single shard that has just stopped.
Of three different batches that race under one id, all may be refused. A rename with a token makes three more commits. After an attempt of unknown outcome, no refusal frees the token.
During an upgrade, a gateway of the last release keeps its own weaker record of ids.
