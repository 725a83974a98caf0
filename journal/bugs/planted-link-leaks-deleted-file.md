# Deleting a file handed it to a bucket that had a link to it

**Found by** [an earlier review](../bugs-found-by-review.md), which left it. The review of 0742b95 reproduced it.

**How it showed.** A key linked a log into another bucket, and was revoked. When the log's owner deleted it, every reader of the other bucket got all of it.

**Cause.** A guest link stopped being one when it became the file's only name, whoever had removed the others.

**Fix.** A file changes its bucket only by a rename that takes it there, which needs a right to both. A file that has only guest links left belongs to no bucket:
only keys for all buckets can use it. Renaming or linking such a link within its bucket changes nobody's rights.

**Tests.** `TestDeletingAFileHandsItToNoOtherBucket`, `TestOnlyARenameIntoABucketMovesAFileThere`, `TestRenamingOneOfTwoNamesLeavesNoBackDoor`.

**Cost.** A link and a deletion no longer move a file together. Old log entries would mean something else, so this is part of data format 7.

**Review.** Its tests fail without the fix, and the reproduction passes. One way was left: when a key for all buckets copied such a file onto itself in parts, as awscli does to change
the class of a large object, the link's bucket got the content. That copy now only relabels the file (`TestACopyOntoItselfInPartsHandsADeletedFileToNoBucket`).
