# `?repack` said "untouched" after it had repacked most of the file

**Found by** the review of 0742b95.

**How it showed.** A file of 10,000 extents was overwritten during its repack. The answer was 409, and the file had 1,810 extents.

**Cause.** Any refused swap ended the request with 409, whatever had committed before it or beside it.

**Fix.** 409 is given only while no swap has committed. After that, the rest is planned anew from the changed file, up to 16 times, and then the answer is 503. Each single swap is refused as before.

**Tests.** `TestARefusedRepackOfALongFileLeavesItUntouched`.

**Cost.** None.

**Review.** The reproduction passes. A put, a truncation and an overwrite after the first swaps each end in 200 and the right content. A deletion at that point ends in 503, not 409.
