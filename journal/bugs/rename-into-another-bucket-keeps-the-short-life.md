# A linked file kept its short life in the bucket that it was renamed into

**Found by** an outside test of rules and expiry.

**How it showed.** A file whose only name lay under `never_expires` vanished by the rule of its former bucket.

**Cause.** A second name kept the file in its bucket, so the new name was a guest, and guests had no say.

**Fix.** A guest that such a rename makes is marked as ruling, and so are the names that come from it in that bucket. Their rules count like those of the file's own names. Those of earlier releases [are mended at the upgrade](files-renamed-before-the-finish-expire-early.md). A restore brings a ruling guest back as a plain one, with the life that it gave.

**Tests.** `TestALinkedFileGetsTheLongerLifeOfTheBucketThatItIsRenamedInto`, `TestFilesLiveAsLongAsTheContractSays`.
