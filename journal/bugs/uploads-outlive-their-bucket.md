# The next owner of a bucket's name got the old one's unfinished uploads

**Found by** the review of 0742b95.

**How it showed.** A gateway died just after it had deleted a bucket. Whoever made a bucket of that name within a week could complete and read the old uploads.

**Cause.** The uploads were discarded after the commit, once, and errors were ignored.

**Fix.** The commit that deletes a bucket with uploads also lists it in the roster's `leftovers`, and the root group gives out no name that is listed there. The deletion
discards the uploads and strikes the name out. If it does not get that far, whoever creates the bucket next does. A deletion that is refused or cancelled still leaves all uploads.

**Tests.** `TestANewBucketHasNoUploadsOfADeletedOne`, `TestUnfinishedUploadsShareTheFateOfTheirBucket`.

**Cost.** After such an interruption, creating a bucket of that name needs every shard. The roster has one more field, and keeps the name until it is used again.

**Review.** Its tests fail without the fix, and the reproduction passes. Only one path makes a bucket, and an upload that begins during the deletion cancels it. Nothing was found.
