# A restore to a folder reads all holes

**Found by** an outside test of the copying commands.

**How it showed.** A second `restore --to` took 17 s for a file of two bytes and a hole of 50 GB.

**Cause.** Since restores compare bytes, they skip only the holes that both sides have, and nobody asked for the local file's.

**Fix.** `SEEK_HOLE` and `SEEK_DATA` find them.

**Cost.** None. On a file system that shows no holes, they are still read.

**Test.** `TestALocalFileIsComparedWithoutReadingItsHoles`.
