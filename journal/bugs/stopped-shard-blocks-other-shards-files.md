# While one shard was down, files of running shards could not be read

**Found by** the review of 0742b95. Part of it was known before, as a limit in docs/guarantees.md.

**How it showed.** `HEAD` got 200 and `GET` 503, for files whose slabs were recorded in a stopped shard. A read that already
had its layout broke in the same way. Those slabs were not repaired either.

**Cause.** Only a slab's home shard said where its copies are, and upload and staging slabs were recorded in any shard.

**Fix.** If the home is down, or silent for three seconds, the reader asks the stores which copies they have
(`chunks/search.go`). Any copy will do, because a frame's checksum covers its slab and offset. Repackers read in the same
way, so staged bytes move on to slabs of their file's shard. An upload's slabs are recorded in its file's shard, unless that
is silent for two seconds, so their repair needs no other.

**Tests.** `TestAFileIsReadWhileItsSlabsHomeIsDown`, `TestAReadWithItsLayoutNeedsNoShard` and
`TestAnUploadIsRecordedInItsFilesShard` in `gateway/files`; `TestFilesOfRunningShardsCanBeReadWhileOtherShardsAreDown` on
real processes.

**Cost.** One lookup before each body of over 1 MiB. During an outage, one small call to every store for each slab that a
reader has not cached. Gateways and repackers may call `store.Find`.

**What remains.** A slab is still repaired only by its home shard, because only that can issue a copy's id and list it; a
store's sweep would delete any other copy. The running shards' files are [rescued from such a slab](stopped-home-stops-repair.md)
instead. `?layout` and fsck show the records, and need them.

**Review.** An independent review read the search for what a lying store could do. Every frame is checked against the MACs in the
file's layout, so a false claim costs one failed request or one fragment of a stripe. `?layout` stays as it is: its answer is the
slab's record, and a guess from the stores could be wrong.
