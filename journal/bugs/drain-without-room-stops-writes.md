# A drain was accepted although the only store that could take its copies lacked the room

**Found by** the review of 0742b95.

**How it showed.** One of four stores was small. The drain of another filled it, never ended, and left too few stores for
any write.

**Cause.** The check added up all free space, though a store may hold only one copy of a slab, and a rack only a few.

**Fix.** The check now plays the drain through, slab by slab, under the rules for stores and racks (`placement.Forecast`).
It also refuses a drain after which too few stores would have room for a write.

**Tests.** `TestADrainIsRefusedIfTheOnlyStoreThatMayTakeItsCopiesLacksTheRoom` in `maintenance/members`.

**Cost.** A drain reads the records of the store's slabs first, for up to 5 s. Those that it has read by then stand for the
rest.

**What remains.** The check cannot foresee what users write during the drain.

**Review.** Ten drains with ample room were tried, with two and three racks, stripes, and a dead store. None was refused that could
have ended. If a store that the drain needs has died a moment ago, the refusal speaks of room instead of that store.
