# A store that was drained while it was away could be removed with the last honest copy

**Found by** someone who is not recorded. It was first noted as what remained after the fix of [unconfirmed-repair-spreads-a-forgery](unconfirmed-repair-spreads-a-forgery.md).

**How it showed.** One store forged a frame while the slab's other two were away, and [repair copied the forgery](unconfirmed-repair-spreads-a-forgery.md).
The operator drained and removed the two, which the cluster allowed at once. Their disks had the only true bytes, and a removed store is never let back in.

**Cause.** A drain counted the listed copies on a store, and not the kept ones.

**Fix.** It counts both. A store that is up compares its kept copies within seconds. A dead one never will, and must still be removable. So if a draining store is down, or has not
compared them in ten minutes, a gateway reads the live chunks by their MACs, encodes them again, and compares that with every listed copy that is up. If all agree, and are more than a read takes,
it waives the kept copy. Otherwise it [rescues](stopped-home-stops-repair.md) the slab's files. If those cannot be read, the slab stays, and the drain waits for the store as it does for any last copy.

**Tests.** In `maintenance/repair`: `TestAStoreThatIsAwayIsNotRemovedWithACopyThatIsStillNeeded`, which fails without the fix, and
`TestDeadStoresWithKeptCopiesCanBeRemovedWhileRepackingIsPaused`, which shows that no drain is stuck by it.

**Cost.** Before a dead store is removed, the gateways read each slab that had lost all the copies that it could spare: a stripe's bytes two and a half times, others four times. After the loss of one rack of three, that is
all erasure-coded data. Only the removal waits for that, and not the repair. Shards have one more command, with which a gateway can give up a kept copy on a draining store.

**Review.** The first fix had a repacker rewrite all those slabs. An independent review found, on real processes, that `quarry node replace` of a dead rack then never ended without a repacker, and gave no reason.
Nor could it end in a full cluster. The reading above took its place (`TestDeadStoresWithKeptCopiesGoWithoutARepackerOrRoom`). A plain read would not do, as it may ask the forger, and skips parity
(`TestAForgerThatShowsTheTruthGetsNoKeptCopyWaived`). A drain that must wait now says why (`TestADrainWaitsAndSaysWhyWhileAKeptCopyHasALostFrame`).

**Second review.** Hot, cold, staged and compressed files of odd sizes, in two shards, were verified and waived with nothing rewritten. Gateways of a healthy cluster ask nothing. Three faults were found and mended:

- **Lost data.** A kept copy went on the word of the forger and of one true copy, while a forged one was out of reach. That one later confirmed the forger, so the true copy was replaced
  and not kept. A store's own comparison had the same gap. Now the release of a kept copy has every listed one kept in its turn (`TestACopyThatVouchedForAKeptOneIsKeptInItsTurn`).
  The cost: in a slab that was once repaired unconfirmed, every later move or repair is followed by a comparison, and the old copy stays until then.
- A client's write or delete during the reading had a true slab rewritten, also during a pause. Such a slab is now read again, and rewritten only if it changes during
  each of three walks (`TestAWriteDuringADrainsCheckBreaksNoPause`).
- A gateway that stood in for the repackers looked at an outage every 17 s, and not every ten (`TestAGatewayWatchesOnlyAnOutageAndAsOftenAsARepacker`).

`TestNoKeptCopyIsWaivedOnAStoreInService` covers the limit on the command.
