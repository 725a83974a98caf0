# One unreadable file kept a whole store from starting

**Found by** the review of 0742b95.

**How it showed.** If one copy could not be described, or a staging copy or `WITNESS` could not be opened, the store ended
at every start, and all its other copies were out of reach.

**Cause.** `slab.Open` and `openWitness` returned the first error that they met.

**Fix.** The store logs such a file and starts. A copy that it cannot describe stays out of the index, so the digests
differ and repair replaces it. A staging copy that it cannot open is kept whole, and counts as damaged when it is sealed
or read. An unreadable `WITNESS` is treated like a damaged one. The store still refuses to start if it cannot list its
folder, or lacks descriptors or memory.

**Tests.** `TestOneUnreadableFileDoesNotKeepAStoreFromStarting` in `storage/store`.

**Cost.** None.

**Review.** An independent review read the change and ran the reproduction again. It found nothing.
