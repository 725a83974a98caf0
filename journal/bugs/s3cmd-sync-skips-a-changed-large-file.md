# S3cmd sync skips a changed large file

**Found by** an outside test of S3 and keys.

**How it showed.** A file of 1.1 GB changed at the same size. `s3cmd sync` between two prefixes, or after `s3cmd modify`, copied nothing and succeeded.

**Cause.** s3cmd compares only sizes if either side has no MD5. It sends the MD5 that it was shown along with a copy in parts. Quarry dropped or hid that, and showed nothing in its place.

**Fix.** A shown MD5 that comes back is stored as "unknown". For such a file s3cmd gets an MD5 [as for an overwritten one](s3cmd-sync-skips-an-overwrite-of-equal-size.md). Keeping the value itself would let it stick to other bytes.

**Test.** `TestACopyInPartsThatGotTheShownMD5ShowsOne`, `TestALongFileStillDiffersOnceS3cmdHasModifiedIt`.
