# Slow downloads of a live log kept every staging slab

**Found by** an outside test of full disks.

**How it showed.** A `read` key downloaded a growing log slowly, again and again. The stores filled with 680 MB of pinned copies, of which the readers needed 2 kB, and another key got 507.

**Cause.** A read pinned every slab of its layout until it ended. A live log ends in staged lines, whose slabs have all keys' small writes.

**Fix.** A read that has fetched all its bytes pins nothing. After 15 s, any other copies its staged bytes to a temporary file, if they lie within 8 MiB. Otherwise it takes its layout anew every 15 s,
until they have been repacked. That goes on while a client takes one window for minutes.

**Left.** A read with more staged bytes than that keeps its pins if the file is rewritten or deleted before their repack. Searches and exports keep theirs too.

**Test.** `TestASlowReadLetsGoOfItsStagingSlabs`.

**Cost.** A timer for each window of a read's first 15 s, and none for a read of one window. A slow read may take one of `temporary_files`.
