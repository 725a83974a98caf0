# `quarry du` said 0 B for 8,192 files of 1 PiB

- **Found by** an outside test of the limits.
- **It showed:** The sum was negative.
- **Cause:** It overflowed.
- **Fix:** It stops at the largest number, as a bucket's usage does.
- **Test:** `TestASumOfSizesStopsAtTheLargestNumber`.
