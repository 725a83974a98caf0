# Suspicions about rules, links and the trash

| suspicion | outcome |
|---|---|
| A linked file that is renamed under another bucket's `never_expires` keeps its short life | [Fixed](../bugs/rename-into-another-bucket-keeps-the-short-life.md), [also for files of earlier releases](../bugs/files-renamed-before-the-finish-expire-early.md) |
| A returning shard carries out an `existing` that has been withdrawn | [Fixed](../bugs/withdrawn-existing-deletes-files-when-a-shard-returns.md): it ends only the files that were due before the withdrawal, as in the other shards |
| A shard that gives up its revision applies `existing` again | Fixed; `TestAShardThatGivesUpItsRulesAppliesNoExistingAgain` |
| A new `abort_after_seconds` does not reach uploads that have begun | True by reading, and not run. It is left so, as no new rule shortens a life. Those uploads end seven days after their last part |
| Truncations through a link fill the trash of a full bucket | [Fixed](../bugs/guests-move-bytes-into-a-quota.md) |
| A rename of a file's oldest link charges it to a third bucket | [Fixed](../bugs/guests-move-bytes-into-a-quota.md) |
| `existing` ends the trash's copy of a file whose other name said never | [Fixed](../bugs/existing-ends-the-trash-copy-of-a-permanent-file.md) |
| A repacked chunk of one second keeps no holes | [Fixed](../bugs/write-into-a-repacked-gap-gets-an-old-time.md). For the chunks of earlier releases it is [open, with a test](../bugs/old-filled-gap-keeps-its-time.md) |
| A file escapes the trash once a link in another bucket is its last name | [Fixed](../bugs/linked-file-escapes-the-trash.md), [also for files that lost their own name in an earlier release](../bugs/files-renamed-before-the-finish-expire-early.md) |
| A put through a leftover name keeps no copy of a moved file | [Fixed](../bugs/leftover-name-gets-round-the-trash.md) |
| A `write` key gets round the trash by shortening an expiry | True, and no promise is broken: a file's own expiry ends it in the trash too, and that key may as well overwrite it |
| A delete of a last name missed the trash during an upgrade | The file had another name, from [a link whose repeat had wrongly got 409](../bugs/repeat-is-refused-before-the-finish.md). That is fixed |
