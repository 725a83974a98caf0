# `sync --from` doubts a file that ends in a gap

**Found by** an outside test of the copying commands.

**How it showed.** A copy into empty buckets said that 27 names "were here already". All ended in a gap of some MB.

**Cause.** The verification summed the bytes of the copy's export, which leaves long holes out. So it found a difference, and the second try found the file of the first.

**Fix.** The sum takes in the holes. A file that an earlier try of the same run has put counts as copied.

**Test.** `TestAFileThatEndsInALongGapIsVerifiedAtOnce`.
