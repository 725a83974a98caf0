# Damage in a gateway's temporary file was stored as good data

**Found by** the review of 0742b95.

**How it showed.** A slow upload gathers each chunk in a temporary file. A bit that flipped there was acknowledged, stored in all three copies, and served.

**Cause.** The chunk was read back unchecked, and only then given its checksums. The pages of a long layout, which a read keeps in such a file, were unchecked too.

**Fix.** Whatever goes into a temporary file is summed first, and the sum stays in memory. `scratchFile.readAt` is the only way back, and compares it.
A damaged upload gets 503 and stores nothing, and a read breaks off.

**Tests.** `TestDamageInATemporaryFileFailsAnUpload` and `TestDamageInATemporaryFileFailsARead` in internal/gateway/files.

**Cost.** Two passes of xxhash over each chunk that spills, and eight bytes of memory for each page of a long layout.

**Review.** The reproduction passes. Reading found no other way in which a gateway takes bytes back from a temporary file.
