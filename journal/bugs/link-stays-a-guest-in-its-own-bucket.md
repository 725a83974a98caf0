# Older links stayed guests after their file had moved to their bucket

**Found by** the review of 0742b95.

**How it showed.** A file was linked and then renamed into another bucket. That bucket's key got 403 for a write through the link.

**Cause.** Only the new name stopped being a guest.

**Fix.** When a name settles the file's bucket, all of its links in that bucket stop being guests.

**Tests.** `TestAllNamesInAFilesNewBucketAreItsOwn`.

**Cost.** None.

**Review.** The reproduction passes. Reading the other ways in which a file changes its bucket found nothing: they leave it one name.
