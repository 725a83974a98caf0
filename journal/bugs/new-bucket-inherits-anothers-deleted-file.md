# A new bucket's trash got the file of a deleted bucket of that name

**Found by** an outside test of rules, links and the trash.

**How it showed.** A file lived on as a link in another bucket, and its own was deleted. When the link was deleted, the admin of a new bucket with the old name could restore and read it.

**Cause.** The file remembered its former bucket by name alone.

**Fix.** A bucket's settings have the revision that first gave it a trash, and the file the one under which it left. A later trash does not count.

**Tests.** `TestALinkedFileGoesToTheLongerOfTwoTrashes`.
