# A listing gave a key the MD5 of a file that it may not read

**Found by** the review of 0742b95.

**How it showed.** S3's listing had the ETag of the file behind a guest link, so a key for the link's bucket could test guesses of the content.

**Cause.** A listing dropped its key's confinement. Deleting a guest link, and renaming or completing an upload over it, compared conditions with the file's ETag too, and told it.

**Fix.** `Info.Confined` is all that a key for some buckets sees of a guest link: size 0, and a time and an ETag that come from when the link was made.
Listings, conditions, refusals and answers all use it.

**Tests.** `TestAListingTellsNothingOfTheContentBehindAGuestLink`, `TestAGuestLinkTellsNothingOfItsFile`.

**Cost.** One field in the protocol.

**Review.** Its tests fail without the fix, and the reproduction passes. Reading the other verbs, the refusals and the transactions found no further leak.
