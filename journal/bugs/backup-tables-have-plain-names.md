# An encrypted backup left its files' names in the temporary folder

**Found by** a review of the manual's limits.

**How it showed.** From about 100,000 files on, the tables in `$TMPDIR` had each name, and a killed command left them there.

**Cause.** Pebble wrote straight to the disk.

**Fix.** Each of its files is encrypted with a key of its own, which is only in memory.

**Tests.** `TestNoKeyOrValueIsOnTheDisk`.

**Cost.** None that shows: `BenchmarkASpilledTable` took 4.4 s before, and 3.2 to 4.4 s after.
