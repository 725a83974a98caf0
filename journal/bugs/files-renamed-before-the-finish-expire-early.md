# Files that version 9 had renamed still expired by a rule that was lengthened

**Found by** an outside test of [the fix for renamed files](renamed-file-stops-following-its-rule.md).

**How it showed.** A file was renamed between rules of different anchors before an upgrade. After it, the first rule got a year, and the file still vanished at the old time.
Likewise, a linked file that had been renamed into another bucket kept its short life there.

**Cause.** The fixes changed what a rename records, and left the old records as they were.

**Fix.** A shard that adopts version 10 mends them, in the way that it applies a change of rules: at once for whoever loads a file, and for good by a walk.

- A guest whose link was ever renamed gets its rule's life. The record does not tell where it was renamed from, so one that stayed in its bucket gets that too. Neither can shorten the file's life.
- An expiry of two parts with one name has lost the other for good. That file follows each change of a TTL in its buckets, and elsewhere of one that is no longer than a part. (Following only equal ones missed a rule that was shortened and then lengthened.) If no rule has one of its parts at the upgrade, it becomes permanent.
- An ingest merged the two parts, which the fix first took for hopeless. The rules still hint at it: the file lives longer than its known rule, which slides, or it was renamed under a longer rule in a bucket with a sliding one. Such a file gets its two parts back. A log that was only rotated shows neither sign.
- A file that has only guests left does not say which bucket's trash it had. The name of its rule is no proof, as the file may have left that bucket, or the bucket may be another team's by now. So it goes to the trash of its link, whose keys could read it anyway, for as long as the longest trash that may have been its own.

**Cost.** Each shard walks through its files once. Such files [may live too long](upgrade-keeps-some-renamed-files-too-long.md). A file with only guests is not listed in its own bucket's trash, and the admin of its link's bucket can purge it.
[Copies of unmended files](copies-of-version-9-are-not-mended.md) get all of this too.

**Tests.** `TestAFileThatVersion9HasRenamedFollowsItsFirstRule`, `TestAFileThatHasLostARuleFollowsAllThatMayBeIt`, `TestALinkedFileThatVersion9HasMovedComesUnderItsNewBucket`, `TestAnIngestAtVersion9HidesNoLostRule`,
`TestAFileThatVersion9HasLeftWithGuestsGoesToATrash`, `TestAnUpgradeMendsIncompleteRecordsAndABackupKeepsThat` with the last release's program, and the model of `TestUpgrading`.
