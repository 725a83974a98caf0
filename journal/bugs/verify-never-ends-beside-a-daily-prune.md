# A verification that outlasted the time between two prunes never ended

**Found by** an outside test of backups, on real processes.

**How it showed.** It read the whole backup again and again, and printed nothing.

**Cause.** It threw all away whenever a prune might have explained some damage.

**Fix.** It remembers the sound blocks, so a further pass reads only the indexes and the new blocks.

**Tests.** `TestAVerificationBesidePrunesReadsEachBlockOnce`.

**Cost.** A row in a temporary table for each block. It still needs one pass over the indexes without a prune.
