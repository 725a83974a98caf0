# The status showed a negative number of bytes

**Found by** the review of 0742b95, which saw it and listed it as [a suspicion](../suspicions.md).

**How it showed.** After 8,200 files were truncated to 1 PiB, `logical_bytes` was below zero.

**Cause.** The sums of a shard, and over the shards, had 63 bits.

**Fix.** A shard counts its carries, so its sum is exact again when the files shrink. The status and the metric stop at the largest 64-bit number.

**Tests.** `TestTheSumOfSizesOutlastsHugeSparseFiles`, `TestTheSumOverTheShardsDoesNotOverflow`.

**Cost.** A new field in a shard's summary, on disk and in the protocol.
