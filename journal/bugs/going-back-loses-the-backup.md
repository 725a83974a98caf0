# Going back before the finish loses the use of the backup

**Found by** reading the cost of [an earlier fix](old-backup-program-drops-a-rule-for-good.md), which caused it.

**How it showed.** An operator upgraded the nodes and the backup, and went back to 2bcc5d75 before `quarry upgrade finish`. That release then refused to back up, prune or restore there: "it was written by a later release".

**Cause.** Every index named its writer's protocol, and 2bcc5d75 refuses any field that it does not know. It would also have refused a file's doubts about the time, which new gateways show at any version.

**Fix.** An index has only the fields of its cluster's version, which `GET /v1/census?cluster` now shows. Before version 10 it has no `protocol`, and a doubt is added to the time to live, so that the file expires when it would have.
The descriptions are stored again when the version of the chain rises, no longer whenever an index lacks the field. Else every start before the finish would have stored them all.

**Cost.** The one scan comes after the finish. A file whose doubt was stored that way keeps that much more life after later writes too.

**Test.** `TestTheLastReleaseGoesOnWithABackupUntilTheUpgradeIsFinished`, `TestADoubtIsStoredAsLifeBeforeTheFinish`.
