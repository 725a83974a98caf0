# After a PATCH, S3 still gave the old content's MD5 and time

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/s3.md.

**How it showed.** rclone keeps a file's time and MD5 in user metadata. After a `PATCH` that kept the size, `rclone sync` copied nothing, and `rclone move`
deleted the only new copy. After an append to a file that rclone had uploaded in parts, `rclone copy` called it corrupted.

**Cause.** A change of content dropped S3's ETag and checksums, but kept all user metadata.

**Fix.** The commit that changes the content also drops the fields in which well-known tools describe it (`Field.DescribesContent`). They are dropped, not
hidden, so that a copy cannot bring them back, and a tool can set them anew. A part of an upload drops nothing.

**Tests.** `TestAChangeDropsTheMetadataThatDescribesTheOldContent` in test/s3.

**Cost.** s3cmd and mc keep a file's owner and mode in the same field, so those go too.

**What remains.** Quarry cannot know what other user metadata means, and keeps it. A tool that compares only sizes when it finds no MD5 still overlooks
a change that keeps the size, though the ETag and `Last-Modified` show it.

**Review.** `s3cmd sync` 2.3 still skips a change that keeps the size, though no header that it gets is stale. It ignores times, and takes any ETag with a hyphen for no checksum,
as it does with S3's multipart uploads. Without the hyphen, clients would take the ETag for an MD5 and reject sound downloads, and a true MD5 would take a read of the whole file.

No answer can mend that. s3cmd compares only the size and an MD5, and an invented MD5 would fail its downloads. A true one must be in the listing as soon as the `PATCH` is acknowledged.
MD5 cannot be updated in the middle, so each `PATCH` or listing would read the file, which may have a pebibyte. Every header that s3cmd gets is true; `s3cmd put` or rclone copies such a file.
