# A recovery of only some shards leaves files without names (open)

**Found by** a tester's reading, and then shown in the simulation.

**How it shows.** A file is renamed, and the shard of its new name then goes back to before that, while the file's own shard does not. After `quarry recover` both names give 404,
and `quarry fsck` still counts the file. Nothing can delete it. Both names can be written again, and no answer is wrong.

**Cause.** The file's entry lists the new name, and only the other shard had the pointer. Nothing compares the two after a transaction has ended.

**No fix was tried.** It takes a walk over all files after a recovery, and a new command that binds the name again or drops it from the entry. That must not race with links and renames,
and a mistake in it would delete live files. The runbook restores all meta nodes from one moment, and the help of `quarry recover` says why, which is no fix.
To refuse such a recovery would be worse than the bug: the shard would stay stopped, or the other shards would have to give up their writes too.

**Test.** `TestARecoveryOfOneShardLeavesNoFileWithoutAName`, which is expected to fail.
