# A read by time begins with the zeros of a copied gap

**Found by** an outside test of the copying commands, which saw it once. A comparison of 500 random files with their copies, for each second, repeated it.

**How it showed.** `?since` gave 3 bytes of a file that began with a gap of 50, and 53 of its copy by `restore` or `sync --from`, but only once that had been repacked.

**Cause.** A copy stores a gap as zeros, and only the chunk's time index marks them. A read fetched that index only if the period began or ended among the chunk's seconds.

**Fix.** It also fetches the index of the period's first chunk, and of the next ones for as long as it finds nothing but a gap.

**Cost.** One more read from the stores where a period begins with a chunk that has an index, as it does if it begins before the file.

**Test.** `TestAPeriodDoesNotBeginWithARestoredGapThatWasRepacked`.
