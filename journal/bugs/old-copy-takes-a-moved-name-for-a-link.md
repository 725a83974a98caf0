# An old copy takes a moved name for a link

**Found by** reading. It is what remains of [the copies that were not mended](copies-of-version-9-are-not-mended.md), and is open.

**How it showed.** The last release renamed one of a file's two names into a bucket with a longer rule, and backed it up. The restored file kept its short life, which an upgrade in place would have lengthened.

**Cause.** The upgrade sees from a link's generations that it was renamed. Version 9 exports none, so a link into another bucket and a link that is then renamed there leave the same description.

**Why it is open.** No reader of such a backup can tell the two apart. Presuming a rename for every guest name would keep the file, and was not built: each plain link would then let another bucket's rules keep a file against its owner's `existing`.

**Test.** `TestALinkedFileThatVersion9HasMovedFollowsItsNewBucketAfterARestore`, which is expected to fail.
