# A repair that nobody could confirm put a forgery in the place of honest copies

**Found by** someone who is not recorded. It was first noted as what remained after the fix of [store-alters-files](store-alters-files.md).

**How it showed.** One store forged a frame of its copy, and the slab's other two stores were away for five minutes. They came back whole. Ten minutes later the frame
could not be read. The same went for a stripe with as many stores away as it tolerates. No wrong byte was served.

**Cause.** Repair knows no MACs, and had nobody to compare its only source with. It replaced both honest copies. The sweep then deleted them, as the listed ones passed by their CRCs.

**Fix.** A fetch says whether every frame was confirmed. If not, the repair goes ahead, and the slab's record notes the new copy's number. Each older copy that is replaced, then
or later, is *kept* in the record, and no sweep deletes it. That includes later repairs, because a copy of the forgery seems to confirm the forger.

Every 15 seconds the leader looks for kept copies whose stores are back. Such a store compares its copy with the listed copies of the same fragment, so it sees no other bytes,
and no possible forger is the judge. If they agree, the copy is released to the sweep. If not, it is listed again in the place of a newer one, which is kept in turn,
and the slab's files are repacked. A kept copy [holds up its store's removal](removal-gives-up-kept-copies.md). It is also released if its store has lost it and is not marked as emptied.

A read of a stripe now leaves out several fragments at once until the MAC fits, since those that were rebuilt from a forged one are wrong too. So one honest store's return suffices.

Three other ways were weighed. Waiting for a second source leaves a slab with one copy just when it is in most danger. Having the repacker do such repairs stops them while
it is paused. Letting a store's sweep ask for hashes would let it test guesses of other slabs' bytes.

**Tests.** `TestARepairThatNobodyCanConfirmLosesNoHonestCopy`, `TestOneHonestCopyThatReturnsUndoesAnUnconfirmedRepair`, `TestAStoreThatKeepsAnHonestFragmentTakesNoOther`,
`TestWithoutAForgerKeptCopiesGoSoonAfterTheirStoresReturn`.

**Cost.** Data format 7 and protocol 3: two fields in a slab's record, a queue, and two commands. A confirmed repair sends nothing more. A kept copy costs one commit, and a transfer of
each listed copy of its fragment, and goes that much later. A repair of a stripe onto a store that keeps a copy of it waits for that comparison.
A comparison that finds a difference is repeated every 15 seconds until the slab is gone, so for as long as repacking is paused.

**What remains.** The forged frames cannot be read until an honest store is back. If its comparison cannot be made just then, and it is given another fragment of the same stripe,
its kept one stays safe, but is listed again only once that other has moved.

**Review.** An independent review tried kept copies that were rotten, short or forged, or whose store was removed, as replicas and as fragments. Every file stayed readable,
and four minutes later no store had a copy too many. Full stores were not tried. It found one bug. A copy could be restored on a store that had been drained while it was away.
That store counted as drained until the next scan, so it could be removed with the last honest copy listed on it. A restore on a draining store now voids the counts
and starts a scan (`TestADrainedStoreIsNotRemovedWithARestoredCopy`).
