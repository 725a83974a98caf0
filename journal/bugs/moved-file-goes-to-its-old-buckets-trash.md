# A moved file was deleted into its former bucket's shorter trash

**Found by** an outside test of rules, links and the trash.

**How it showed.** A linked file was renamed from a bucket with a trash of seconds into one with a month. Deleted there, it went to the first, and was soon gone.

**Cause.** [The fix for links](linked-file-escapes-the-trash.md) preferred the former bucket without comparing the two. A put through such a name did so too.

**Fix.** The longer trash gets the file. Of two equal ones it is the file's own while it has a name there, and otherwise the deleted name's.

**Tests.** `TestALinkedFileGoesToTheLongerOfTwoTrashes`.
