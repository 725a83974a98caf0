# An old copy takes a moved name for a link

**Found by** reading. It was what remained of [the copies that were not mended](copies-of-version-9-are-not-mended.md).

**How it showed.** The last release renamed one of a file's two names into a bucket with a longer rule, and backed it up. The restored file kept its short life, which an upgrade in place would have lengthened.

**Cause.** The upgrade sees from a link's generations that it was renamed. Version 9 exports none, so a link into another bucket and a link that is then renamed there leave the same description.

**Fix.** No reader of such a backup can tell the two apart, so every guest name gets the presumed say that the upgrade gives a renamed one. That can keep a file, and cannot end it.
If a restore meets the very file in the cluster that was backed up, that cluster's own verdict stands, and `--overwrite` leaves the file alone.

**Cost.** A plain link in such a copy [can keep its file too long](upgrade-keeps-some-renamed-files-too-long.md). A file that is kept can still be deleted.

**Still open** for a target before version 10, which cannot store a say. Giving each guest name by the rename of a draft, for that cluster's own finish to see, was begun and undone.
Before the finish, gateways refuse new names for files that expire among rules with both anchors. So a file with only a guest name, which one import restores today, might not have come back at all.

**Tests.** `TestALinkedFileThatVersion9HasMovedFollowsItsNewBucketAfterARestore`, `TestAGuestNameInAnOldCopyKeepsAFileButDoesNotEndIt`, `TestAnOldPointLeavesTheFilesThatTheirOwnClusterHasMended`, and the marked `TestAMovedNameThatIsRestoredBeforeTheFinishKeepsItsFileAfterIt`.

**Ended** since [the oldest version is 10](../the-oldest-version.md): a target before that version is refused, and the marked test is replaced.
