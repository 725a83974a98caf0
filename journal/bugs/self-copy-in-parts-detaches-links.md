# Changing a large file's class with awscli parted it from its other links

**Found by** a review of the fix of [changing-a-logs-class-drops-appends](changing-a-logs-class-drops-appends.md).

**How it showed.** An independent review changed the class of a linked file of over 8 MiB with `aws s3 cp`, which copies it onto itself in parts.
From then on, appends under one name did not show under the other. A smaller file kept its links.

**Cause.** A completion is a rename of the upload over the name, so the name got a new file, and the other links kept the old one.

**Fix.** If the parts are the whole of the replaced file, in order, and that file has other links, the transaction ends differently. Its deciding commit deletes
the upload and issues the receipt. The frozen file keeps its name, and gets the upload's attributes and tier as it thaws. No request sees a frozen
file under any name, so the change is atomic. It is tied to the version that was frozen, so late copies of the commands do nothing.

**Tests.** `TestACopyOntoItselfInPartsKeepsTheLinksTogether` and `TestACopyInPartsOntoALinkedFileRelabelsIt` in test/s3, and
`TestARelabelShowsAtOnceAndTakesEffectOnce` in `metadata/catalog`.

**Cost.** New fields in the commands and in the record of a transaction. A file with one name is completed as before.

**What remains.** An upload that makes other content takes over just the one name, as docs/s3.md says. So does one that a key for some buckets
completes over a link to another bucket's file, which that key may not change. The simulation does not copy parts.

**Review.** The relabelled file did not remember when the completion began, as a new file does. So a late put, deletion or change of class, which its client had given up
before the completion, could undo it. The time now travels with the labels (`TestALateRequestDoesNotUndoARelabel`). A key for one bucket neither changes nor gets to
follow another bucket's file (`TestAKeyForOneBucketRelabelsNoFileOfAnother`, which fails without the guard).
