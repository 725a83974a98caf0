# A slab was not repaired while its home shard was down

**Found by** someone who is not recorded. It was a limit in docs/guarantees.md, and the review of 0742b95 listed it as a bug.

**How it showed.** A file of a running shard lay in a slab whose record was in a stopped shard. When the slab's stores died one
after another, the file was lost with the third.

**Cause.** Only the home shard can issue a copy's id and list the copy. A copy made without the home is not
safe: it would be unlisted, a sweep would delete it, and nobody would know the slab's length.

**Fix.** At first only partial, with [stopped-shard-blocks-other-shards-files](stopped-shard-blocks-other-shards-files.md): uploads are
recorded in their file's shard, and repacks move staged bytes there. That left paused repacking, and uploads whose own shard was silent when they began.

Now the files are repaired instead of the slab (`repack/rescue.go`). While a repacker finds a shard down, and for a minute more, it looks every ten seconds at the running
shards' holds on slabs that have no record within reach, and counts their copies by asking the stores. If a slab has had fewer than three for 45 s, it finds the files by a
scan of the shard, as staged chunks have no index, and moves their extents. Rot and a store's lies do not show in that count, so every hour it reads all copies, and moves the files if one is false.
The swaps are ordinary ones but for passing a pause. Nothing about deletion has changed, and a needless rescue wastes only work.

**Tests.** In `maintenance/repair`: `TestASlabIsRepairedWhileItsHomeIsDown`, `TestAnUploadIsRescuedFromASlabOfAStoppedShard`,
`TestASlabOfAStoppedShardIsLeftAloneUntilItRots`, `TestAFullClusterRescuesStagedBytesIntoTheirReservedRoom`. Each fails without the fix.

**Cost.** Two new queries in protocol 4, and nothing on disk. Nothing is sent while all shards are up. During an outage, two repackers read each shard's holds, and call each store
once for each shard that has such slabs. A rescue reads up to all of a shard's layouts. A pause no longer stops every repack, and the old slab keeps its room until its home is back.

**A bug of the fix.** The first version also rescued what was left in slabs without a whole copy. `TestOldDisksThatAgreeDoNotCutAnOpenSlab` then lost a file: its bytes were moved
to three stores that ran on backups, whose own disks came back. A rescue now needs one copy with all of the shard's bytes.

**What remains.** It takes room: in a full cluster only staged bytes have that, as no other repair has any there either. Rot is found within an hour, and not when a reader meets it.

**Review.** An independent review tried three repackers, and linked, renamed and half uploaded files, which all held (`TestSeveralRepackersRescueEveryKindOfFile`). It mended two things. After an hour
files were moved out of whole slabs, against a pause and without need: the copies are now read instead. And nothing was rescued without a repacker: the gateways now stand in
(`TestAGatewayRescuesFilesWhileNoRepackerIsUp`). A rescue onto three stores that run on backups is lost with those, as any repack is. That is [open](wrong-folders-hours-apart.md).
