# A link in another bucket took a file round the trash

**Found by** an outside test of rules and expiry.

**How it showed.** Deleting a file's own name and then its older link left nothing in the trash.

**Cause.** The last deletion went by the link's bucket, as the file had no other name.

**Fix.** A file remembers its last name in a bucket with a trash, and its content goes there when the last link is deleted or replaced. Files that lost that name in an earlier release have no record of it.

**Tests.** `TestALinkInAnotherBucketDoesNotGetRoundTheTrash`, `TestFilesLiveAsLongAsTheContractSays`. That caught the first form of the fix crediting the expiry to the remembered name, in 3 of 5,000 histories.
