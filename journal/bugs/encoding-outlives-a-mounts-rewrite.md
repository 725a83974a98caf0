# An encoding outlived a rewrite through the mount

**Found by** a review of the mount.

**How it showed.** After `echo new >page` over a file that was put with `Content-Encoding: gzip`, HTTP served the plain text with that header. A truncation and an append through HTTP did the same.

**Cause.** The mount truncates and then writes, and only a put replaced a file's headers.

**Fix.** The gateway tells the shard what an append or an overwrite begins like. If it lands at offset 0, the same commit drops an encoding that it contradicts. This needs version 10 of the cluster. Imports are exempt, so a restore brings back what was there.
An outside test of the fix found that `tail -F` left the file out for good while it was empty and still encoded. It now waits for the first bytes.
Checksums, the ETag and tools' times already went with any change of content. The type, `Cache-Control` and `Content-Disposition` stay, as no bytes can disprove them, and a page that is rewritten is still a page.

**Rejected.** A put by the mount would drop the file's tags and its own expiry. Dropping the header at a truncation would be as wrong for `gzip >page`.

**Cost.** Three bytes in a command, which rows share. Text and binary appends that are sent together no longer share one. `br` and `deflate` have no magic number, so only text drops them.

**Tests.** `TestAFileThatIsRewrittenWithPlainTextLosesItsEncoding`, `TestAnEncodingGoesByTheFirstBytesOfARewrite`, `TestAnEncodingStaysUnlessTheFirstBytesContradictIt`, `TestAnEmptyFileIsFollowedOncePlainLinesHaveDroppedItsEncoding`.
