# Files that version 9 had renamed still expired by a rule that was lengthened

**Found by** an outside test of [the fix for renamed files](renamed-file-stops-following-its-rule.md).

**How it showed.** A file was renamed between rules of different anchors before an upgrade. After it, the first rule got a year, and the file still vanished at the old time.
Likewise, a linked file that had been renamed into another bucket kept its short life there.

**Cause.** The fixes changed what a rename records, and left the old records as they were.

**Fix.** A shard that adopts version 10 mends them, in the way that it applies a change of rules: at once for whoever loads a file, and for good by a walk.

- A guest whose link was ever renamed gets a say, and its rule's life. The record does not tell where it was renamed from, so one that stayed in its bucket gets that too.
- An expiry of two parts with one name has lost the other for good. That file follows each change of a TTL in its buckets, and elsewhere of one that equals a part. If no rule has one of its parts at the upgrade, or at a restore, it becomes permanent.

**Cost.** Each shard walks through its files once. Such files may live too long; `existing` ends that.

**What no record shows.** If version 9 ingested into such a file afterwards, it merged the two parts, and the file looks like one whose rule was shortened.
A file that has only guests left does not say which bucket's trash it had. The name of its rule is no proof, as that bucket may be another team's by now.

**Tests.** `TestAFileThatVersion9HasRenamedFollowsItsFirstRule`, `TestAFileThatHasLostARuleFollowsAllThatMayBeIt`, `TestALinkedFileThatVersion9HasMovedComesUnderItsNewBucket`, and the model of `TestUpgrading`.
