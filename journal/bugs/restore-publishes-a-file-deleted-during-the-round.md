# A restore publishes a file that was deleted during the round

**Found by** an outside test of the copying commands.

**How it showed.** During one round of a backup, a private file was deleted, and then its prefix was opened. After a restore, anyone could read the file.

**Cause.** A round read the buckets' settings only at its end, so its point had the file from before and the prefix from after.

**Fix.** A round reads them at its start too, and a point has only the public prefixes that both readings have. The next point has the rest.
A prefix that is closed and opened again within one round needed [a further fix](restore-publishes-under-a-reopened-prefix.md). Points that are stored already stay as they are.

**Cost.** One more request for each bucket in each round.

**Test.** `TestAPrefixThatIsOpenedDuringARoundIsPublicOnlyInTheNext`.
