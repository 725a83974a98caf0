# `tail -F` printed a compressed file's bytes

- **Found by** an outside test of the command line.
- **It showed:** A gzipped log under rsync's temporary name came out as lines.
- **Cause:** Only the name and `Content-Encoding` were looked at.
- **Fix:** The first bytes are too.
- **Test:** `TestACompressedFileIsKnownByItsFirstBytes`.
