# One repacker that could not reach a store kept a cluster full

**Found by** a review of the fix of [full-cluster-of-logs-never-frees](full-cluster-of-logs-never-frees.md).

**How it showed.** An independent review cut the first of two repackers off from one of three full stores, and deleted a third
of the files. No room came back, although the other repacker was sound.

**Cause.** Since the fix of [full-cluster-of-logs-never-frees](full-cluster-of-logs-never-frees.md), only the first repacker
that was up emptied slabs, whether or not it got anywhere.

**Fix.** The repackers take turns of two minutes, by their clocks. None begins a slab in the last five seconds of its turn.

**Tests.** `TestAFullClusterMakesRoomThoughOneRepackerIsCutOffFromAStore` in `maintenance/reclaim`.

**Cost.** With several repackers, nobody begins a slab for five seconds in each turn. Repackers whose clocks differ may work at
the same time, and copy some bytes in vain.
