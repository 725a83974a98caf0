# `sync` ends when one gateway dies

**Found by** an outside test of the mount and of `sync`.

**How it showed.** `sync` replaced files that had second names, and one of two gateways was killed. The run ended with "no such file (the write may or may not have happened)".

**Cause.** The copying commands send some writes that they expect to be refused: the deletion of a draft that is not there, or a link that exists. After an attempt without an answer, the client hides a refusal's code, and they took that for an outage.

**Fix.** Such a refusal shows that the cluster is up. A draft then counts as gone, and after any other write the file is looked at again, as after a lost race. That is safe, as the first attempt has its conditions if it still arrives.
`rm -r` needed [a fix of its own](rm-ends-when-one-gateway-dies.md).

**Test.** `TestAnUploadGoesOnWhenTheAnswerToARefusedWriteIsLost`, `TestARestoreGoesOnWhenTheAnswerToARefusedLinkIsLost`.
