# One store could change what a file says

**Found by** the review of 0742b95.

**How it showed.** Bytes on one store's disk were edited so that their CRC-32C stayed the same. Readers got them with 200, and a repack put them on all copies.

**Cause.** The only checks on stored bytes were CRCs, which a store can compute. Repair copied and rebuilt on the same evidence.

**Fix.** A chunk's record has a random key of 8 bytes, and for each frame a MAC of 6 bytes, cut from SHA-256. Stores see neither. Every read checks every frame that it
fetches, so ranges, repacks and compressed blocks are covered alike. A read of a stripe rebuilds a forged frame, and leaves out each source in turn until the MAC fits.

Repair knows slabs and no chunks, so it compares its sources instead. Every other store that answers confirms each block of a copy by its hash.
A fragment is made from one more source than it takes, and all must be one code word. If either fails, no copy is made, and the slab's files are repacked.

The commit of a body of 2 TiB has no room for all those MACs. So each chunk beyond a body's first 64 GiB has one MAC for all its frames, and is read whole.

**Tests.** `TestOneStoreCannotChangeAFilesContent`, `TestNoReadServesWhatOneStoreHasForged`, `TestRepairSpreadsNoForgery`, `TestAPartOfACondensedChunkIsNeverAForgery`.

**Cost.** Data format 7 and protocol 3. An extent's record grows by 16 bytes, and by 779 for a chunk of 8 MiB. Every byte that is written or read is hashed once.
A command may have 28 MiB, where it had 16. A repair of a copy reads two disks, and a move three. A repair of a fragment fetches one more fragment than before, and a move of one fetches
as much as a repair. Beyond the first 64 GiB of one request's body, a small read fetches 8 MiB, and a frame that is lost in all copies costs its whole chunk.

**What remains.** A repair that only one copy answers, or only as many fragments as it takes, has nothing to compare, and can copy a forgery. Reads still refuse that, and
the honest copies are kept: see [unconfirmed-repair-spreads-a-forgery](unconfirmed-repair-spreads-a-forgery.md).
A forged copy that no repair meets stays where it is, and counts as a copy; a store could as well drop a copy and claim to have it.

**Review.** An independent review read the paths of ranges, compressed blocks, padded stripes, other frame borders, condensed chunks and the search of all stores. It found
no way to get a forged byte served, none by which a key reaches a store, and no honest copies that differ. It mended these:

- A majority settled disputes. So a forgery that had been copied once outvoted the last honest copy, which a drain then deleted. Now every source is asked, and any
  contradiction goes to the repacker (`TestAForgeryNeverOutvotesTheLastHonestCopy`).
- A read claimed memory by its layout's first page, though a later one can now take five times as much (`TestAReadClaimsMemoryForItsLargestPage`).
- A condensed chunk that an upload wrote again kept all its MACs until the body's end. It is now condensed at once.

The commit of 2 TiB has 23.8 MB if 16 other shards were down throughout, and passes (`TestTheCommitOfTheLongestBodyFits`). With over 30 such shards it was refused, which is [fixed](long-commit-lists-excluded-shards.md).
