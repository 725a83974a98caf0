# An encoding outlives a rewrite through the mount

**Found by** a review of the mount.

**How it shows.** After `echo new >page` over a file that was put with `Content-Encoding: gzip`, HTTP serves the plain text with that header.

**Cause.** The mount truncates and then writes, and only a put replaces a file's headers.

**Still open.** No fix has been built. A put by the mount would drop the file's tags and its own expiry. Dropping the header at a truncation would be as wrong for `gzip >page`.

**Tests.** `TestAFileThatIsRewrittenWithPlainTextLosesItsEncoding` is expected to fail.
