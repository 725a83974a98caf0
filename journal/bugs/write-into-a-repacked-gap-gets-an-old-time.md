# A write into a repacked gap at a file's end got an old time

**Found by** an outside test of reads by time.

**How it showed.** After a repack and a truncation into a gap, `?since` left out a line that had just been written there.

**Cause.** A repack fills a short gap with zeros, which have the time of the next byte. They kept it when that byte was cut off. A chunk of one second did not even record its holes.

**Fix.** A truncation drops such zeros at the new end, and every chunk with a hole has an index. Only the stores have that index, so the shard asks the gateway for it. The gateway also reads the zeros first, as an import may have called any bytes a hole. Giving the write its own time and leaving the zeros was rejected: times would then fall within a file, and reads by time bisect.

**Cost.** A truncation inside a chunk with an index takes one more commit and a read, and gets 503 while none of its stores answers. Holes in chunks of one second that earlier releases have repacked [still count as written](old-filled-gap-keeps-its-time.md), and a restore still writes a short gap at a file's end as zeros with the time of the last change.

**Tests.** `TestAWriteIntoARepackedGapAtTheEndGetsItsOwnTime`. `TestWriteTimesOutlastAllChanges` no longer steers its truncations clear of gaps.
