# A restore publishes a file under a reopened prefix

**Found by** reading [the fix for prefixes that are opened during a round](restore-publishes-a-file-deleted-during-the-round.md).

**How it showed.** Within one round of a backup, a public prefix was closed, a file was put there, copied and deleted, and the prefix was reopened. The point had both the file and the public prefix.

**Cause.** The round compared the settings at its start and at its end, which were equal. `sync --from` judged in the same way.

**Fix.** From version 10 on, the root group records for each public prefix the revision since which it has been open. Both commands count a prefix as public only if their first reading had that revision.
One revision for all settings would have needed no new record, but any change of any bucket's rules would then have closed every prefix in that point.
A cluster before version 10 records nothing that shows the break, and needed [another fix](restore-of-version-9-publishes-under-a-reopened-prefix.md).

**Cost.** A few bytes for each public prefix. A prefix that is replaced by a wider one during a round is closed in that point.

**Test.** `TestAPrefixThatIsClosedAndReopenedDuringARoundIsPublicOnlyInTheNext`.
