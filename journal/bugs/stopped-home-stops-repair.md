# A slab is not repaired while its home shard is down (open)

**How it showed.** A file of a running shard lies in a slab whose record is in a stopped shard. If the slab's stores die one
after another, the file is lost with the third.

**Cause.** Only the home shard can issue a copy's id and list the copy.

**Fix.** Partial, with [stopped-shard-blocks-other-shards-files](stopped-shard-blocks-other-shards-files.md): uploads are
recorded in their file's shard, and repacks move staged bytes there without the record. A copy made without the home is not
safe: it would be unlisted, a sweep would delete it, and nobody would know the slab's length.

**Tests.** `TestARepackSavesAFileWhoseSlabsHomeIsDown` passes, and `TestASlabIsRepairedWhileItsHomeIsDown` is expected to
fail; both are in `maintenance/repair`.

**Cost.** None.

**What remains.** Staged bytes while repacking is paused or has no room, and uploads whose file's shard was silent when they
began. The file's shard could have such slabs emptied by repacks, but it has no index from a staging slab to its files.
