# Reader leases

**Problem.** A slow reader must get its version whatever is repacked or deleted meanwhile, and a quick one must not
cost a commit. Other systems wait a fixed time before deleting, and have broken slow reads or kept garbage for days.

**Choice.** A gateway renews one lease in each shard every two seconds. The renewal carries a watermark, the log index
at or after which all its unpinned reads got their layouts, and the slabs of reads that have outlasted a renewal. A
hold that died at index *d* is released once every lease's watermark has reached *d* and none pins it. The whole set of
pins travels in every renewal, with the watermark, so there is no order between them to get wrong, and a lost or
repeated renewal needs no thought.

Garbage therefore waits about two renewals, and for a gateway that has died, the 45 s of its lease.

**Long layouts.** All pages must come from one log index. Three ways were weighed, on paper:

1. *Keep a snapshot open on the leader for the length of the read.* A change of leader breaks the read, and an
   hour-long read holds back compaction for an hour.
2. *Check a stamp on each page and start over if it has changed.* A hot file under repack never stands still.
3. *Take all pages at once from a short-lived snapshot, into a temporary file on the gateway.* Chosen. The gateway also
   learns every slab to pin. The price: the first byte of a file of a million pieces waits for the whole layout.

**If the lease is lost anyway,** because the gateway was paused for a minute, the read is still never wrong. Slab ids
are not reused and each frame's checksum covers its slab and offset, so it gets the right bytes or an error.
