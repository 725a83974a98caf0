# A full cluster freed nothing once another program had used one store's emergency space

**Found by** [an earlier review](../bugs-found-by-review.md), which left it. The review of 0742b95 listed it again.

**How it showed.** With six stores and stripes of 4+2, one disk lost its last free byte. Deleting a third of the files made
no room.

**Cause.** Every new stripe needed that store.

**Fix.** If stripes find no room for 40 s, the rest of the slab is written as copies, which can go around the store.
Deleting the slab frees its fragment there, and after some slabs stripes fit again. Staged bytes of cold files do the same.

**Tests.** `TestAFullClusterMakesRoomWithoutOneStoresEmergencySpace` in `maintenance/reclaim`.

**Cost.** Each such slab waits 40 s, and its files take twice the room until they are striped again.

**Review.** Readers held the emptied slabs of a full cluster of stripes for six minutes, far beyond the 40 s. Their reads
succeeded, and all the room came back afterwards.
